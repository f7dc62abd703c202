// Measures the row cache by itself, with no cluster.
#include <CLI/CLI.hpp>

#include "traffic.h"

int main(int argc, char** argv) {
  CLI::App app("Measures the row cache by itself");
  int threads = 1;
  std::size_t mebibytes = 32;
  app.add_subcommand("hits", "Times hits against a plain gather from memory")
      ->callback([&] { ff::print_hit_times(threads); })
      ->add_option("--threads", threads)
      ->check(CLI::Range(1, 64));
  app.add_subcommand("misses", "Counts the misses of several kinds of traffic")
      ->callback([&] { ff::print_miss_rates(mebibytes << 20); })
      ->add_option("--mebibytes", mebibytes, "The cache's size")
      ->check(CLI::Range(1, 4096));
  app.require_subcommand(1);
  CLI11_PARSE(app, argc, argv);
}
