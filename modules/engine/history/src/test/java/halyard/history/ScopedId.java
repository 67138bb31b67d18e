package halyard.history;

import halyard.orders.ClientId;

record ScopedId(int account, int instrument, ClientId id) {}
