// Kernels that go through whole lists of edges: to copy them, or to prepare for drawing from them.
#include <bit>
#include <cstdio>

#include "csr.h"

namespace {

constexpr Id kVerticesAtOnce = 1 << 14;
constexpr Id kValuesAtOnce = 1 << 19;

// Calls use(csr, first vertex, their lists) for slices of these vertices.
void in_lists(const Graph& graph, Range vertices,
              const std::function<void(Csr&, Id, std::span<const Range>)>& use) {
  LongCall::run(graph.options, [&](LongCall& call) {
    in_slices(graph, call, vertices.count(), kVerticesAtOnce, [&](Csr& csr, Range slice) {
      const Range own{vertices.begin + slice.begin, vertices.begin + slice.end};
      std::vector<Range> lists(own.count());
      csr.find_edges(own, lists.data());
      use(csr, own.begin, lists);
    });
  });
}

[[noreturn]] void refuse_weight(Id edge, Id vertex, double weight) {
  std::array<char, 200> message;
  std::snprintf(message.data(), message.size(),
                "edge %ld, of vertex %ld, has the weight %g, which is not from 0 to %g", edge,
                vertex, weight, kMostWeight);
  throw Failure(PyExc_ValueError, message.data());
}

Id marks_before(Id edge) { return (edge + kEdgesPerMark - 1) / kEdgesPerMark; }

}  // namespace

extern "C" {

// Gives each vertex's edges, and where its part of the result begins, with the total last. A part
// has `fanout` edges or, without `replace`, as many as there are if that is less. -1 takes all.
FF_API void graph_lists(const Graph* graph, const Id* vertices, Id count, Id fanout, bool replace,
                        Range* lists, Id* offsets) {
  LongCall::run(graph->options, [&](LongCall& call) {
    in_slices(*graph, call, count, kVerticesAtOnce, [&](Csr& csr, Range slice) {
      csr.find_edges({vertices + slice.begin, vertices + slice.end}, lists + slice.begin);
    });
    offsets[0] = 0;
    for (Id i = 0; i < count; ++i) {
      const Id degree = lists[i].count();
      const Id drawn = replace && degree > 0 ? fanout : std::min(degree, fanout);
      offsets[i + 1] = offsets[i] + (fanout < 0 ? degree : drawn);
    }
  });
}

// Copies the lists' targets to those offsets, and may sort each list.
FF_API void graph_follow(const Graph* graph, const Range* lists, const Id* offsets, Id count,
                         bool sorts, Id* targets) {
  LongCall::run(graph->options, [&](LongCall& call) {
    in_slices(*graph, call, count, kVerticesAtOnce, [&](Csr& csr, Range slice) {
      csr.follow({lists + slice.begin, lists + slice.end}, targets + offsets[slice.begin]);
      for (Id i = slice.begin; sorts && i < slice.end; ++i) {
        std::sort(targets + offsets[i], targets + offsets[i + 1]);
      }
    });
  });
}

// Checks the weights of the vertices from `begin` up to `end`, and works out their marks, which are
// `count` from number `first`.
FF_API void graph_mark(const Graph* graph, Id begin, Id end, Id first, Id count, double* marks) {
  in_lists(*graph, {begin, end}, [&](Csr& csr, Id vertex, std::span<const Range> lists) {
    if (marks_before(lists.front().begin) < first ||
        marks_before(lists.back().end) > first + count) {
      throw Failure(PyExc_ValueError, "indptr falls, near vertex " + std::to_string(vertex));
    }
    double total = 0;
    csr.weights.read<double>(lists, [&](std::size_t i, Id edge, std::span<const double> weights) {
      double sum = edge == lists[i].begin ? 0 : total;
      for (const double weight : weights) {
        if (edge % kEdgesPerMark == 0) marks[edge / kEdgesPerMark - first] = sum;
        sum += weight;
        if (!(weight >= 0 && weight <= kMostWeight)) refuse_weight(edge, vertex + i, weight);
        ++edge;
      }
      total = sum;
      if (edge < lists[i].end || total == 0) return;
      for (Id mark = marks_before(lists[i].begin); mark < marks_before(edge); ++mark) {
        marks[mark - first] /= total;
      }
    });
  });
}

// Fills the graph's sketch, which is zeroed.
FF_API void graph_sketch(const Graph* graph) {
  in_lists(*graph, {0, graph->indptr.length - 1},
           [&](Csr& csr, Id /*vertex*/, std::span<const Range> lists) {
             std::vector<Range> groups;
             for (Range rest : lists) {
               for (; rest.count() > 0; rest.begin = groups.back().end) {
                 const Id end = marks_before(rest.begin + 1) * kEdgesPerMark;
                 groups.push_back({rest.begin, std::min(end, rest.end)});
               }
             }
             csr.weights.read<double>(groups, [&](std::size_t /*index*/, Id edge, auto weights) {
               graph->sketch.add(edge, weights);
             });
           });
}

// Whether each list of the graph is in rising order.
FF_API bool graph_is_sorted(const Graph* graph) {
  std::atomic<bool> is_sorted = true;
  in_lists(*graph, {0, graph->indptr.length - 1},
           [&](Csr& csr, Id /*vertex*/, std::span<const Range> lists) {
             if (!is_sorted) return;
             Id last = 0;
             csr.indices.read<Id>(lists, [&](std::size_t i, Id edge, std::span<const Id> targets) {
               const bool falls = edge != lists[i].begin && targets.front() < last;
               if (falls || !std::ranges::is_sorted(targets)) is_sorted = false;
               last = targets.back();
             });
           });
  return is_sorted;
}

// Changes when the values of `indices` or their order do, but for a chance of one in 2^64.
FF_API std::uint64_t graph_digest(const Graph* graph) {
  std::atomic<std::uint64_t> digest = 0;
  LongCall::run(graph->options, [&](LongCall& call) {
    in_slices(*graph, call, graph->indices.length, kValuesAtOnce, [&](Csr& csr, Range slice) {
      std::uint64_t total = 0;
      csr.indices.read<double>({&slice, 1}, [&](std::size_t /*index*/, Id place, auto values) {
        std::uint64_t sum = 0;
        for (const double value : values) {
          sum += ff::mix(std::bit_cast<std::uint64_t>(value) + ++place * Dice::kStep);
        }
        total += sum;
      });
      digest += total;
    });
  });
  return digest;
}

}  // extern "C"
