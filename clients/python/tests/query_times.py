"""Fills an empty database with 10 million fills and as many orders, and times one account's day with pgbench.

Run `python3 -m tests.query_times dbname=scratch` in clients/python. It is no test.
"""

import subprocess
import sys

from halyard.loader.database import connect
from halyard.loader.store import Store

# 10,000 accounts trade on 20 days. An account's 50 rows of a day lie on 50 pages.
FILL = """
insert into fills
select 0, n, n, timestamptz '2020-01-01Z' + n * interval '172.8 ms', date '2020-01-01' + n / 500000, 'S' || n % 23,
    1, n % 10000, 1, n, 'client-id-' || n, (array['buy', 'sell'])[1 + n % 3 % 2], 'trade', '1-' || n || '-0',
    100.25, 10, true, 'acme'
from generate_series(0, 9999999) as n;
insert into orders
select instrument, order_id, time, day, 1, account, 1, client_id, side, 'gtc', 'filled', 0, 10, price, 10 from fills;
insert into daily_totals select account, day, instrument, sum(quantity), 0, sum(quantity * price), 0
from fills group by 1, 2, 3 order by day;
insert into positions select account, instrument, sum(bought) from daily_totals group by 1, 2;
"""
ONE_DAY = r"""
\set account random(0, 9999)
\set day random(0, 19)
select * from halyard.fills where account = :account and day = date '2020-01-01' + :day;
select * from halyard.orders where account = :account and day = date '2020-01-01' + :day;
select * from halyard.statement(:account, date '2020-01-01' + :day);
"""


def main(address: str) -> None:
    with connect(address) as database:
        Store(database, None)
        database.execute("set search_path = halyard;" + FILL)
        database.execute("vacuum analyze")
    for customers in (1, 50):
        command = ["pgbench", "-n", "-f", "-", "-T", "10", "-c", str(customers), "-l", f"--log-prefix=day-{customers}"]
        subprocess.run([*command, address], input=ONE_DAY, text=True, check=True)


if __name__ == "__main__":
    main(sys.argv[1])
