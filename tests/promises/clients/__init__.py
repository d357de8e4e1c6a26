"""Real clients. They record what they send and get, and judge nothing."""
