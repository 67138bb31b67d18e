# Where the time goes on separate machines

On one machine the sites share cores and a disk, and loopback costs almost nothing. So two questions need separate machines:

1. With TLS, 400,000 actions a second for 90 s, 35% on one instrument and North lost in the middle: where does an ack's time go, beside the least that the network and the disks allow?
   The smallest cluster for that has nine machines: each site's engine, its gateways and its clients.
2. Does the venue grow with machines, to 1.5 million a second with no reject and then to 3 million, and what gives first? [Last time](machines.md#the-answer-no) 27 machines rejected 1.3% and 32%.
   That takes about 24: ten engines, nine for gateways and five for the load.
