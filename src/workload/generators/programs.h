// Each program runs until the tracer is done.
#pragma once

#include "workload/generators/popularity.h"
#include "workload/generators/tracer.h"

namespace ff::programs {

// graph.cpp
void bfs(Tracer& tracer);   // Breadth-first search of a power-law CSR graph with vertex payloads.
void sssp(Tracer& tracer);  // Delta-stepping, each bucket in order of id.
void components(Tracer& tracer);  // Label propagation over a shrinking active set.
void pagerank(Tracer& tracer);    // Pulls neighbours' rank vectors, round after round.
void grid_rank(Tracer& tracer);   // PageRank that streams a grid of edge cells, and writes ranks.
void propagate(Tracer& tracer);   // Feature propagation, 4 KB a vertex.
void two_hop(Tracer& tracer);     // Friends of friends, for users of uneven popularity.
void sample(Tracer& tracer);      // Sampled neighbourhoods for a graph neural network.
void walk(Tracer& tracer);        // 64 random walks in turn.

// embedding.cpp
void serve(Tracer& tracer);   // Recommendation requests over four tables.
void hashed(Tracer& tracer);  // Independent hashed ids.
void train(Tracer& tracer);   // Epochs over fixed minibatches, writing an eighth of the rows.
void shuffled_epochs(Tracer& tracer);  // Epochs with the minibatches in a new order, and writes.
void sessions(Tracer& tracer);         // Clicks from item to item.
void histories(Tracer& tracer);        // Returning users' latest items.

// vector_search.cpp
void ivf(Tracer& tracer);           // Vector search in an inverted file.
void ivf_rerank(Tracer& tracer);    // Lists of short codes, then scattered full vectors.
void vector_graph(Tracer& tracer);  // Best-first search of a small-world graph.

// index.cpp
void btree(Tracer& tracer);         // B+-tree lookups, some range scans, updates.
void btree_ranges(Tracer& tracer);  // Mostly range scans, over leaves that splits have scattered.

// synthetic.cpp
void phases(Tracer& tracer);  // Switches between scans, strides, delta cycles, a list and noise.
void misleading(Tracer& tracer);     // Strides and sequences that stop once they are established.
void noise(Tracer& tracer);          // Uniformly random.
void flood(Tracer& tracer);          // A scan that reads 15% of what it hints.
void hot_then_scan(Tracer& tracer);  // A hot set, then a scan: an incast, with barrier and server.

// disk.cpp
void cloudphysics(Tracer& tracer);
void arc(Tracer& tracer);
void mqsim(Tracer& tracer);

// columnar.cpp
void scan(Tracer& tracer);          // 3 to 8 columns in step, skipping by zone map.
void row_groups(Tracer& tracer);    // Chosen column chunks of a Parquet-like file.
void select(Tracer& tracer);        // A filter, then other columns of the rows that pass.
void hash_join(Tracer& tracer);     // A scan that probes a far hash table.
void merge_join(Tracer& tracer);    // Four cursors in one region, at different rates.
void merge_runs(Tracer& tracer);    // Merges 8 to 40 sorted runs.
void matrix_tiles(Tracer& tracer);  // Bands of columns of a row-major matrix.

// graph_mining.cpp
void triangles(Tracer& tracer);  // Intersects each vertex's list with its neighbours'.
void push_rank(Tracer& tracer);  // Personalised PageRank from popular seeds.
void mark(Tracer& tracer);       // A collector's depth-first marking.
void navigate(Tracer& tracer);   // Visitors who mostly take a page's first link.
void relax(Tracer& tracer);  // Rounds over a road network's edges, with slower arrays beside them.

// numeric.cpp
void stencil(Tracer& tracer);       // Heat flow on a cube: five cursors on one array.
void sparse_solve(Tracer& tracer);  // Power iteration on a banded matrix.
void descent(Tracer& tracer);       // Epochs over 12 KB samples, reshuffled each time.
void coordinates(Tracer& tracer);   // Reshuffled passes over a shrinking set of rows.
void factorize(Tracer& tracer);     // Alternating least squares.
void attention(Tracer& tracer);     // Decoding with paged attention and shared prompts.

// storage.cpp
void postings(Tracer& tracer);    // Text search: merges posting lists, then reads documents.
void levels(Tracer& tracer);      // Lookups and ranges in a log-structured store.
void orders(Tracer& tracer);      // Order entry, with drifting demand and recent orders.
void viewports(Tracer& tracer);   // Viewers who pan over map tiles in Z order.
void dashboards(Tracer& tracer);  // Recent stretches of fixed sets of series.
void star_join(Tracer& tracer);   // Scans facts and looks up two dimensions.
void partition(Tracer& tracer);   // Two cursors that meet, over ever smaller ranges.

}  // namespace ff::programs
