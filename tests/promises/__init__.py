"""A check of docs/promises.md from outside: clients keep a record, and a checker judges it."""
