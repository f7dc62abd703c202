#include "workload/generator.h"

#include <algorithm>
#include <array>

#include "workload/generators/programs.h"

namespace ff {
namespace {

constexpr auto kOptional = Generator::File::kOptional;
constexpr auto kRequired = Generator::File::kRequired;

constexpr auto kGenerators = std::to_array<Generator>({
    {"bfs", "graph", programs::bfs, 8192, 16, kOptional},
    {"sssp", "graph", programs::sssp, 8192, 16, kOptional},
    {"components", "graph", programs::components, 16384, 6, kOptional},
    {"pagerank", "graph", programs::pagerank, 4096, 50, kOptional},
    {"grid_rank", "graph", programs::grid_rank, 16384, 6},
    {"propagate", "graph", programs::propagate, 8192, 28, kOptional},
    {"two_hop", "graph", programs::two_hop, 16384, 8, kOptional},
    {"sample", "graph", programs::sample, 16384, 8, kOptional},
    {"walk", "graph", programs::walk, 16384, 7, kOptional},
    {"serve", "embedding", programs::serve, 16384, 10},
    {"hashed", "embedding", programs::hashed, 16384, 7},
    {"train", "embedding", programs::train, 16384, 8},
    {"shuffled_epochs", "embedding", programs::shuffled_epochs, 16384, 9},
    {"sessions", "embedding", programs::sessions, 16384, 10, kOptional},
    {"histories", "embedding", programs::histories, 16384, 10},
    {"ivf", "embedding", programs::ivf, 16384, 7},
    {"ivf_rerank", "embedding", programs::ivf_rerank, 16384, 8},
    {"vector_graph", "embedding", programs::vector_graph, 16384, 10},
    {"btree", "index", programs::btree, 16384, 10},
    {"btree_ranges", "index", programs::btree_ranges, 16384, 8},
    {"phases", "synthetic", programs::phases, 16384, 6},
    {"misleading", "synthetic", programs::misleading, 16384, 5},
    {"noise", "synthetic", programs::noise, 16384, 4},
    {"flood", "synthetic", programs::flood, 16384, 2},
    {"hot_then_scan", "synthetic", programs::hot_then_scan, 16384, 4},
    {"cloudphysics", "disk", programs::cloudphysics, 16384, 12, kRequired},
    {"arc", "disk", programs::arc, 16384, 12, kRequired},
    {"mqsim", "disk", programs::mqsim, 16384, 4, kRequired},
    {"scan", "columnar", programs::scan, 16384, 6},
    {"row_groups", "columnar", programs::row_groups, 16384, 6},
    {"select", "columnar", programs::select, 16384, 6},
    {"hash_join", "columnar", programs::hash_join, 16384, 6},
    {"merge_join", "columnar", programs::merge_join, 16384, 5},
    {"merge_runs", "columnar", programs::merge_runs, 16384, 5},
    {"matrix_tiles", "columnar", programs::matrix_tiles, 16384, 6},
    {"triangles", "graph", programs::triangles, 16384, 8, kOptional},
    {"push_rank", "graph", programs::push_rank, 16384, 8, kOptional},
    {"mark", "graph", programs::mark, 8192, 20, kOptional},
    {"navigate", "graph", programs::navigate, 16384, 10},
    {"relax", "graph", programs::relax, 16384, 6},
    {"descent", "embedding", programs::descent, 16384, 8},
    {"coordinates", "embedding", programs::coordinates, 16384, 6},
    {"factorize", "embedding", programs::factorize, 16384, 12},
    {"attention", "embedding", programs::attention, 16384, 8},
    {"postings", "index", programs::postings, 16384, 8},
    {"levels", "index", programs::levels, 16384, 8},
    {"orders", "index", programs::orders, 16384, 8},
    {"viewports", "index", programs::viewports, 16384, 8},
    {"dashboards", "columnar", programs::dashboards, 16384, 8},
    {"star_join", "columnar", programs::star_join, 16384, 8},
    {"partition", "columnar", programs::partition, 16384, 10},
    {"stencil", "columnar", programs::stencil, 16384, 10},
    {"sparse_solve", "columnar", programs::sparse_solve, 16384, 8},
});

}  // namespace

std::span<const Generator> generators() { return kGenerators; }

const Generator* find_generator(std::string_view name) {
  const auto* found = std::ranges::find(kGenerators, name, &Generator::name);
  return found == kGenerators.end() ? nullptr : found;
}

Workload generate(const Generator& generator, GeneratorOptions options) {
  if (options.blocks == 0) options.blocks = generator.default_blocks;
  if (options.accesses == 0) options.accesses = options.blocks * generator.accesses_per_block;
  Tracer tracer(options);
  generator.program(tracer);
  return tracer.finish();
}

}  // namespace ff
