"""What the demo, the benchmarks and the genomics tests share."""
