# During a call, clients were told that the instrument was open

**Found by** the model that built auctions, from its own code.

**How it showed.** After `auction call`, every interface's trading status said "open", while orders rested in a crossed book and `ioc` orders were refused.

**Cause.** A status held only the operator's state. The phase was in the books, and in notices that no gateway passed on.

**Fix.** A status and each change of state carry the phase. A change is told at the end of its position, since released libraries take it for that.
A state that is set during a call is followed by a notice with the phase, because a reader that is catching up has nothing else to take it from.
Protocol 3 has no phases, and is told cancel-only, which agrees with the refusals that it gets.

**Cost.** A program of protocol 3 that obeys the state stays out of auctions.

**Test.** `OrderTypesTest`.
