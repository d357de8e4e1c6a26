# variants.R TESTS SEED: ranks variants by frequency, and tests some of them against traits.
arguments <- as.integer(commandArgs(trailingOnly = TRUE))
set.seed(arguments[2])
people <- 2000
variants <- 40000
batch <- 500

genotypes <- lapply(runif(variants, 0.05, 0.5), function(share) rbinom(people, 2, share))
counts <- vapply(genotypes, sum, 0)
ranking <- order(counts)
scores <- replicate(arguments[1] / batch, {
  chosen <- ranking[floor(variants^runif(batch))] # Zipf's law.
  trait <- rnorm(people)
  sum(vapply(genotypes[chosen], cor, 0, trait)^2)
})
writeLines(sprintf("%.17g", c(counts, scores)), "answer")
