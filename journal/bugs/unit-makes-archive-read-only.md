# Under the shipped unit, an engine with the documented archive could not start

## Found by

The model tester of the platform. A model that read the code found the missing wait for mounts.

## How it showed

With the archive read-only, as `ProtectSystem=strict` leaves it, the engine exited at each start. The unit also let an engine start on the empty
folder beneath its disk.

## Cause

The unit named neither the archive nor any mount.

## Fix

The unit has a second state folder, `/var/lib/halyard-archive`, which the manual now gives as the archive's place. `RequiresMountsFor=` names that and
the data folder. Any other place needs its own lines, since a unit can't read the venue file, and the manual says so.

## Cost

None.

## Test

`UnitTest` holds the unit against the manual's example. systemd itself was not run.
