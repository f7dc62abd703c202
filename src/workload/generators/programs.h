// Each program runs until the tracer is done. docs/benchmarks.md describes them.
#pragma once

#include "workload/generators/popularity.h"
#include "workload/generators/tracer.h"

namespace ff::programs {

// graph.cpp
void bfs(Tracer& tracer);
void sssp(Tracer& tracer);
void components(Tracer& tracer);
void pagerank(Tracer& tracer);
void grid_rank(Tracer& tracer);
void propagate(Tracer& tracer);
void two_hop(Tracer& tracer);
void sample(Tracer& tracer);
void walk(Tracer& tracer);

// embedding.cpp
void serve(Tracer& tracer);
void hashed(Tracer& tracer);
void train(Tracer& tracer);
void shuffled_epochs(Tracer& tracer);
void sessions(Tracer& tracer);
void histories(Tracer& tracer);

// vector_search.cpp
void ivf(Tracer& tracer);
void ivf_rerank(Tracer& tracer);
void vector_graph(Tracer& tracer);

// index.cpp
void btree(Tracer& tracer);
void btree_ranges(Tracer& tracer);

// synthetic.cpp
void phases(Tracer& tracer);
void misleading(Tracer& tracer);
void noise(Tracer& tracer);
void flood(Tracer& tracer);
void hot_then_scan(Tracer& tracer);

// disk.cpp
void cloudphysics(Tracer& tracer);
void arc(Tracer& tracer);
void mqsim(Tracer& tracer);

// columnar.cpp
void scan(Tracer& tracer);
void row_groups(Tracer& tracer);
void select(Tracer& tracer);
void hash_join(Tracer& tracer);
void merge_join(Tracer& tracer);
void merge_runs(Tracer& tracer);
void matrix_tiles(Tracer& tracer);

// graph_mining.cpp
void triangles(Tracer& tracer);
void push_rank(Tracer& tracer);
void mark(Tracer& tracer);
void navigate(Tracer& tracer);
void relax(Tracer& tracer);

// numeric.cpp
void stencil(Tracer& tracer);
void sparse_solve(Tracer& tracer);
void descent(Tracer& tracer);
void coordinates(Tracer& tracer);
void factorize(Tracer& tracer);
void attention(Tracer& tracer);

// storage.cpp
void postings(Tracer& tracer);
void levels(Tracer& tracer);
void orders(Tracer& tracer);
void viewports(Tracer& tracer);
void dashboards(Tracer& tracer);
void star_join(Tracer& tracer);
void partition(Tracer& tracer);

}  // namespace ff::programs
