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

}  // namespace ff::programs
