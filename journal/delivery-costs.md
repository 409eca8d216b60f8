# What delivering a block costs in a storm

## The question for 150 machines

In a cold storm, a host spends about 15 CPU s per GB that it receives, twice what [a test of the transport alone](bulk-delivery.md) needs, and a cold herd is bound by that time.
In `long-tail`, a third of the array stays idle ([the last table](full-size-paced.md)).

1. Which messages does a host send, and where do its agent and node spend their time?
2. What would owners by extent gain at best, and what would zstd gain? Temporary switches show that before either is built.
3. Is the array idle because of the nodes, or because each of its five machines must send 200 MB/s through a tunnel? This series has ten.

The number of blocks per packet, and each node's share of the array, depend on the number of owners, so it needs all 150.
