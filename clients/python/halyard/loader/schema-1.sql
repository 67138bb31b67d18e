-- The tables as 0.5.0 made them. schema-2.sql follows.
create table loader (cursor text, time_zone text not null);

create table order_events (
    shard int, position bigint, sequence bigint, time timestamptz, day date, instrument text,
    firm_id int, account int, session int, order_id bigint, client_id text, side text,
    kind text, outcome text, open_quantity numeric, price numeric, quantity numeric, stop_price numeric,
    time_in_force text, ref_id text, cancel_cause text);
create index on order_events (account, day);
create index on order_events using brin (position int8_minmax_multi_ops) with (autosummarize = on);

create table fills (
    shard int, position bigint, sequence bigint, time timestamptz, day date, instrument text,
    firm_id int, account int, session int, order_id bigint, client_id text, side text,
    type text, trade_id text, price numeric, quantity numeric, is_taker boolean, firm text);
create index on fills (account, day);
create index on fills using brin (position int8_minmax_multi_ops) with (autosummarize = on);
create table voided_fills (like fills);

create table orders (
    instrument text collate "C", order_id bigint, time timestamptz, day date,
    firm_id int, account int, session int, client_id text, side text, time_in_force text,
    status text, open_quantity numeric, filled_quantity numeric, price numeric, quantity numeric, stop_price numeric,
    primary key (order_id, instrument)) with (fillfactor = 80);
create index on orders (account, day);

create table positions (account int, instrument text, quantity numeric, primary key (account, instrument));

create table daily_totals (
    account int, day date, instrument text, bought numeric, sold numeric, paid numeric, received numeric,
    primary key (account, day, instrument));

-- It counts back from the position, so a recent day is quick however old the account is.
create function statement(of_account int, of_day date)
returns table (
    instrument text, opening_position numeric, bought numeric, sold numeric, closing_position numeric,
    paid numeric, received numeric)
language sql stable as $$
    select instrument, closing - coalesce(bought - sold, 0), coalesce(bought, 0), coalesce(sold, 0), closing,
        coalesce(paid, 0), coalesce(received, 0)
    from (
        select instrument, sum(quantity) as closing
        from (
            select instrument, quantity from halyard.positions where account = of_account
            union all
            select instrument, sold - bought from halyard.daily_totals where account = of_account and day > of_day
        ) as parts
        group by instrument) as held
    left join (select * from halyard.daily_totals where account = of_account and day = of_day) as traded
        using (instrument)
    where closing <> 0 or bought is not null
    order by instrument
$$;
