# F23: `diagnose` passed although boots would be slow

**Found by** an independent review by a model.

| How it showed | Cause | Fix | Fault case |
|---|---|---|---|
| A lab's assigned version was not cached | Only current versions were checked and preloaded | Nodes preload assigned versions. Each host must have the boot sets of what its own desktops boot next | `diagnose_ignores_assigned_version` |
| A memory cache had shrunk to 4 MiB | The limit was only logged | Daemons export it. The check fails below 1.4 times the boot sets, of which a node needs its share | `diagnose_passes_with_minimal_memory_cache` |
| One node was too small, and no message named it | The nodes' counts were summed | The report names the five nodes that lack the most | `full_node_not_named` |

Failing for every limited cache was rejected: the limit is what the cache could grow to, so it is below `--memory` on many healthy hosts.
A small `--memory` also passes, because the administrator chose it.
