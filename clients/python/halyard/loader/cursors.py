"""A stream's cursor ends with each shard's place, as in `orders_81_0.4390.0-0.4482.1`."""

from typing import NamedTuple


class Place(NamedTuple):
    era: int
    position: int
    events_of_next: int


def places_in(cursor: str) -> list[Place]:
    return [Place(*map(int, place.split("."))) for place in cursor.rpartition("_")[2].split("-")]


def without_parts_of_steps(cursor: str) -> str:
    places = (f"{place.era}.{place.position}.0" for place in places_in(cursor))
    return f"{cursor.rpartition('_')[0]}_{'-'.join(places)}"
