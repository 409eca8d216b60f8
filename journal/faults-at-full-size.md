# The storm and its faults on 150 machines

## The question for 150 machines

With [the narrower readahead](delivery-costs.md), leases and [the new failover policy](failover-policy.md): how far is the whole cold storm from its limit? And what do a tenth of the nodes killed, a tenth slow,
a split and an array pause cost at its peak? A tenth of 150 owners affects every boot, which a smaller site would not show, and the slowest machines set each p99.
