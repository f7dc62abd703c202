// Graph programs that work on neighbourhoods.
#include <deque>

#include "workload/generators/csr.h"
#include "workload/generators/programs.h"

namespace ff::programs {

// Triangle counting: each vertex's list is intersected with those of its later neighbours.
void triangles(Tracer& tracer) {
  FarGraph graph(tracer, {.mean_degree = 24, .locality = 0.5, .edge_bytes = 64, .vertex_bytes = 8});
  while (!tracer.done()) {
    for (std::uint32_t vertex = 0; vertex < graph.size() && !tracer.done(); ++vertex) {
      graph.read_payload(vertex, 0);
      for (const std::uint32_t other : graph.neighbours(vertex, 10)) {
        if (other > vertex) graph.neighbours(other, 10);
      }
    }
  }
}

// Personalised PageRank by pushing residuals out from a popular seed.
void push_rank(Tracer& tracer) {
  FarGraph graph(tracer, {.mean_degree = 10, .locality = 0.8, .vertex_bytes = 1024});
  const Popularity seeds(graph.size(), 0.7, tracer.data_random());
  while (!tracer.done()) {
    std::deque<std::pair<std::uint32_t, double>> queue = {{seeds.draw(tracer.random()), 1}};
    for (; !queue.empty(); queue.pop_front()) {
      const auto [vertex, residual] = queue.front();
      graph.read_payload(vertex, 600);
      const double share = 0.85 * residual / static_cast<double>(graph.degree(vertex) + 1);
      if (share < 0.004) continue;
      for (const std::uint32_t other : graph.neighbours(vertex, 10))
        queue.emplace_back(other, share);
    }
  }
}

// A collector's marking: depth first from a random root, reading each object once.
void mark(Tracer& tracer) {
  FarGraph graph(tracer, {.mean_degree = 6, .locality = 0.6, .vertex_bytes = 2048});
  while (!tracer.done()) {
    std::vector<bool> marked(graph.size());
    Ids stack = {static_cast<std::uint32_t>(tracer.random().below(graph.size()))};
    while (!stack.empty()) {
      const std::uint32_t vertex = stack.back();
      stack.pop_back();
      graph.read_payload(vertex, 800);
      for (const std::uint32_t other : graph.neighbours(vertex, 10)) {
        if (!marked[other]) stack.push_back(other);
        marked[other] = true;
      }
    }
  }
}

// Visitors follow a site's links, and mostly take a page's first.
void navigate(Tracer& tracer) {
  FarArray pages = tracer.allocate("pages", tracer.options().blocks, kBlockBytes);
  const Popularity popularity(pages.count, 0.4, tracer.data_random());
  std::vector<Ids> links(pages.count);
  for (Ids& targets : links) targets = popularity.draw(8, tracer.data_random());
  for (std::uint32_t page = 0; !tracer.done();) {
    tracer.scan(pages, page, 1, 2000);
    std::size_t choice = 0;
    while (choice < links[page].size() && tracer.random().chance(0.3)) ++choice;
    const bool leaves = choice == links[page].size() || tracer.random().chance(0.05);
    page = leaves ? popularity.draw(tracer.random()) : links[page][choice];
  }
}

// Shortest paths by relaxing every edge of a road network in turn. Edges go by much faster than
// the offsets and distances beside them, and each round's distances are written out.
void relax(Tracer& tracer) {
  const std::uint64_t count = tracer.data_bytes() / (8 + 4 * 48 + 8 + 2);
  const auto width = static_cast<std::uint64_t>(std::sqrt(count));
  FarArray offsets = tracer.allocate("offsets", count, 8);
  FarArray edges = tracer.allocate("edges", 4 * count, 48);
  FarArray here = tracer.allocate("distances", count, 8);
  FarArray north = tracer.cursor(here);
  FarArray south = tracer.cursor(here);
  FarArray next = tracer.allocate("next", count, 2, Tracer::Use::kWritable);
  while (!tracer.done()) {
    for (std::uint64_t vertex = 0; vertex < count; ++vertex) {
      tracer.read(offsets, vertex);
      tracer.scan(edges, 4 * vertex, 4, 15);
      tracer.read(north, (vertex + count - width) % count);
      tracer.read(here, vertex);
      tracer.read(south, (vertex + width) % count);
      tracer.write(next, vertex);
    }
  }
}

}  // namespace ff::programs
