-- The loader of 0.5.0 doesn't compare the cursor. Under a new name it can't move it either.
alter table loader rename cursor to resume_from;
alter table loader add starts_late boolean not null default false;

alter table fills add primary key (shard, position, trade_id, type, side);

-- A cut took these fills away, and the stream has yet to show whether they come again.
create table doubted_fills as
select shard, position, sequence, time, day, instrument, firm_id, account, session, order_id, client_id, side,
    type, trade_id, price, quantity, is_taker, firm
from fills with no data;
create index on doubted_fills (shard, position);
create index on voided_fills (shard, position);

-- With --from: no event of that era or an earlier one is stored, up to that position.
create table starts (shard int, era int, position bigint);

-- Logical replication needs a way to name the rows that change.
alter table fills replica identity default;
alter table doubted_fills replica identity full;
alter table voided_fills replica identity full;
alter table starts replica identity full;

-- 0.5.0 kept a limit that a replace had lifted.
update orders as o set price = null
from (
    select distinct on (instrument, order_id) instrument, order_id, price from order_events
    where kind in ('new', 'replace') and outcome not like 'refused%' and (instrument, order_id) in (
        select instrument, order_id from order_events where kind = 'replace' and price is null)
    order by instrument, order_id, sequence desc) as asked
where (o.order_id, o.instrument) = (asked.order_id, asked.instrument) and asked.price is null;
