"""What rows do to the tables, and how that is taken back. The caller has a transaction."""

from collections.abc import Iterable

from .database import Columns, Database, as_parameter
from .rows import Orders, Rows

_HEAD = """shard int, position bigint, sequence bigint, time timestamptz, day date, instrument text,
    firm_id int, account int, session int, order_id bigint, client_id text, side text"""
_STATE = """status text, open_quantity numeric, filled_quantity numeric,
    price numeric, quantity numeric, stop_price numeric"""
EVENT = Columns(f"""{_HEAD}, kind text, outcome text, open_quantity numeric, price numeric, quantity numeric,
    stop_price numeric, time_in_force text, ref_id text, cancel_cause text""")
FILL = Columns(f"{_HEAD}, type text, trade_id text, price numeric, quantity numeric, is_taker boolean, firm text")
_ORDER = Columns(f"""instrument text, order_id bigint, time timestamptz, day date,
    firm_id int, account int, session int, client_id text, side text, time_in_force text, {_STATE}""")
_CHANGE = Columns(f"instrument text, order_id bigint, {_STATE}")

# The planner can't count the given rows, and would scan a whole table to change a few.
_BY_INDEX = "set local enable_hashjoin = off; set local enable_mergejoin = off; set local enable_seqscan = off"
_SAME_ORDER = "o.order_id = c.order_id and o.instrument = c.instrument"
# An order that has a quantity and no price has no limit.
_CHANGE_ORDERS = f"""
update orders as o set
    status = coalesce(c.status, o.status), open_quantity = coalesce(c.open_quantity, o.open_quantity),
    filled_quantity = o.filled_quantity + c.filled_quantity,
    price = case when c.quantity is null then o.price else c.price end,
    quantity = coalesce(c.quantity, o.quantity), stop_price = coalesce(c.stop_price, o.stop_price)
from ({_CHANGE.given()}) as c where {_SAME_ORDER}
"""
_BOOK = """
sums as (
    select account, day, instrument,
        sum(quantity * (side = 'buy')::int) as bought, sum(quantity * (side = 'sell')::int) as sold,
        sum(price * quantity * (side = 'buy')::int) as paid, sum(price * quantity * (side = 'sell')::int) as received
    from booked group by 1, 2, 3),
days as (
    insert into daily_totals as t (account, day, instrument, bought, sold, paid, received) select * from sums
    on conflict (account, day, instrument) do update set
        bought = t.bought + excluded.bought, sold = t.sold + excluded.sold,
        paid = t.paid + excluded.paid, received = t.received + excluded.received)
insert into positions as p (account, instrument, quantity) select account, instrument, sum(bought - sold) from sums
group by 1, 2 on conflict (account, instrument) do update set quantity = p.quantity + excluded.quantity
"""
# A lost trade's ID and position are given out again.
_SAME_FILL = " and ".join(
    f"gone.{name} = booked.{name}"
    for name in "shard position trade_id type side time account order_id price quantity".split()
)
_ADD_FILLS = f"""
with booked as ({FILL.given()}),
added as (insert into fills ({FILL}) select * from booked),
undoubted as (delete from doubted_fills as gone using booked where {_SAME_FILL} and exists (select from doubted_fills)),
unvoided as (delete from voided_fills as gone using booked where {_SAME_FILL} and exists (select from voided_fills)),
{_BOOK}
"""
UNVOID_STANDING_FILLS = f"delete from voided_fills as gone using fills as booked where {_SAME_FILL}"
VOID_DOUBTED_FILLS = f"""
with lost as (delete from doubted_fills returning {FILL}) insert into voided_fills ({FILL}) select * from lost
"""

_BEGIN_TAKING_BACK = f"""
create temporary table taken_fills on commit drop as select {FILL} from fills with no data;
create temporary table taken_events on commit drop as select {EVENT} from order_events with no data;
"""
_UNBOOK = f"""
with booked as (select account, day, instrument, side, price, -quantity as quantity from taken_fills), {_BOOK};
delete from daily_totals as t using (select distinct account, day, instrument from taken_fills) as b
where (t.account, t.day, t.instrument) = (b.account, b.day, b.instrument)
    and not exists (select from fills as f where (f.account, f.day, f.instrument) = (t.account, t.day, t.instrument));
delete from positions as p using (select distinct account, instrument from taken_fills) as b
where (p.account, p.instrument) = (b.account, b.instrument) and p.quantity = 0
    and not exists (select from daily_totals as t where (t.account, t.instrument) = (p.account, p.instrument));
"""
# What the standing events don't say again stays null. That happens only if the firm has deleted them.
_UNFOLD_ORDERS = f"""
delete from orders as o using taken_events as c where {_SAME_ORDER} and c.order_id = c.sequence;
update orders as o set filled_quantity = o.filled_quantity - c.quantity
from (select instrument, order_id, sum(quantity) as quantity from taken_fills group by 1, 2) as c where {_SAME_ORDER};
delete from taken_events where outcome = 'reserved' or (outcome like 'refused%' and kind <> 'trigger');
update orders as o set status = null, open_quantity = null from taken_events as c where {_SAME_ORDER};
update orders as o set price = null, quantity = null, stop_price = null
from taken_events as c where {_SAME_ORDER} and c.kind in ('new', 'replace');
"""
# It reads no time, since the database's settings say how those are written.
# Within a step, an order's open quantity only falls.
_STANDING_EVENTS = f"""
select {str(EVENT).replace(" time, day,", " null, null,")} from order_events
where account = any(array(select distinct account from taken_events))
    and (instrument, order_id) in (select instrument, order_id from taken_events)
order by sequence, open_quantity desc
"""


def add_orders_and_fills(database: Database, rows: Rows) -> None:
    database.execute(_BY_INDEX)
    if placed := rows.orders.placed():
        database.execute(f"insert into orders ({_ORDER}) {_ORDER.given()}", as_parameter(placed))
    if changed := rows.orders.changed():
        database.execute(_CHANGE_ORDERS, as_parameter(changed))
    if rows.fills:
        database.execute(_ADD_FILLS, as_parameter(rows.fills))


def rows_after(places: Iterable[tuple[int, int]]) -> str:
    """The condition for the rows of those shards after those positions."""
    return " or ".join(["false", *(f"shard = {shard:d} and position > {position:d}" for shard, position in places)])


def take_back(database: Database, which_fills: str, which_events: str) -> int:
    """Leaves all tables as if those rows had never come. Returns how many fills that moves to taken_fills."""
    database.execute(_BEGIN_TAKING_BACK)
    move = "with gone as (delete from {} where {} returning {}) insert into {} select * from gone"
    database.execute(move.format("order_events", which_events, EVENT, "taken_events"))
    count = database.execute(move.format("fills", which_fills, FILL, "taken_fills")).rowcount
    database.execute("analyze taken_fills, taken_events;" + _UNBOOK + _UNFOLD_ORDERS)
    database.execute("set local idle_in_transaction_session_timeout = '10min'")  # The fold can take long.
    orders = Orders()
    for row in database.execute(_STANDING_EVENTS):
        orders.apply_event(row)
    database.execute(_CHANGE_ORDERS, as_parameter([(*key, *order.state()) for key, order in orders.items()]))
    return count
