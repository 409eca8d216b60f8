# Memory growth

## Problem

In soak tests, RSS grew by up to 8 MiB in 30 minutes, and nobody knew whether it would stop.

## Cause

Each array file has its own thread pool, so that a hung file blocks no other. The pool was never destroyed, and it keeps the stack of its last thread until
the next one exits. It is now freed once its file is closed and no read is pending (`ClosedObjectKeepsNoThread`).
