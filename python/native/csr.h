// The questions that kernels ask of a graph in CSR form, each for a whole batch. Whatever is read
// is checked before it is used as a place, so a damaged graph gives an error.
#pragma once

#include <cmath>
#include <limits>

#include "base/types.h"
#include "weight_sketch.h"

// `marks` has one entry for each group of this many edges: the share of its vertex's weight that
// lies before the group's first edge. A draw searches those, and then reads one group's weights.
// Stored graphs hold their marks, so this number is part of their format.
inline constexpr Id kEdgesPerMark = 32;
static_assert(kEdgesPerMark == WeightSketch::kEdgesPerRecord);
// As in _graphs/csr.py. No vertex's sum can then overflow.
inline constexpr double kMostWeight = 1e290;
inline constexpr Id kNoEdge = -1;

// As in _graphs/csr.py.
struct Graph {
  LongCall::Options options;
  Array indptr;
  Array indices;
  Array weights;  // Empty if there are none.
  Array marks;
  Array sorted_indices;  // Each list in rising order. Only node2vec needs it.
  Id target_count;       // More than the vertices, if edges lead to nodes of another type.
  WeightSketch sketch;
};

// A stream of random numbers that is named by counters, so no thread or batch can change it.
class Dice {
 public:
  static constexpr std::uint64_t kStep = 0x9e3779b97f4a7c15;  // SplitMix64's.

  Dice(std::uint64_t seed, std::uint64_t counter) : state_(ff::mix(seed + counter * kStep)) {}

  std::uint64_t next() { return ff::mix(state_ += kStep); }
  // In [0, bound).
  Id below(Id bound) { return static_cast<Id>(__uint128_t{next()} * bound >> 64); }
  // In [0, 1).
  double unit() { return static_cast<double>(static_cast<Id>(next() >> 11)) * 0x1p-53; }

 private:
  std::uint64_t state_;
};

// Subnormal numbers are too coarse to be rounded to the nearest, so such a part is rounded down.
inline double part_of(double total, double share) {
  const double part = share * total;
  const bool is_rounded_up = part < std::numeric_limits<double>::min() && part / total > share;
  return is_rounded_up ? std::nextafter(part, 0.0) : part;
}

// Lay a vertex's edges along [0, 1), each as long as its share of the weight.
struct Draw {
  Range edges;
  double point;
  // The edge at that point, or kNoEdge if no edge has weight, and where it lies.
  Id edge = kNoEdge;
  double from = 0;
  double to = 0;
};

// Narrows `range`, whose values rise, to the place of the first one above `key`. `low` and `high`
// are then the values on either side. At first they are bounds, from which the place is guessed.
struct Search {
  Range range;
  double key;
  double low;
  double high;
};

// How much of a vertex's weight is on its edges to `target`.
struct Share {
  Range edges;
  Id target;
  double share = 0;
};

// Each thread has its own.
class Csr {
 public:
  Csr(const Graph& graph, LongCall& call);

  [[nodiscard]] bool is_weighted() const { return weights.length() > 0; }
  [[nodiscard]] bool has_local_lists() const { return indptr_.is_local() && indices.is_local(); }
  [[nodiscard]] bool has_local_weights() const { return !is_weighted() || weights.is_local(); }
  [[nodiscard]] bool has_sketch() const { return sketch_.words != nullptr; }

  // The vertices are the graph's.
  void find_edges(std::span<const Id> vertices, Range* edges);
  void find_edges(Range vertices, Range* edges);
  // The vertices that these ranges of edges lead to, back to back.
  void follow(std::span<const Range> edges, Id* targets);
  // The same for single edges. kNoEdge leads to kNoEdge.
  void follow(std::span<const Id> edges, Id* targets);
  // Without their places, most draws of a graph that has a sketch need no weights. With
  // kSketchedEdges the others are left at kNoEdge.
  enum class Wanted : std::uint8_t { kSketchedEdges, kEdges, kEdgesAndPlaces };
  void draw_by_weight(std::span<Draw> draws, Wanted wanted);
  // With weights, `indices` itself must be sorted.
  void find_shares(std::span<Share> shares);

  // Asks whether one of a vertex's edges leads to `target`. After `look_up`, `has_found` answers.
  [[nodiscard]] Search search_for(Id target, Range edges) const {
    return {edges, static_cast<double>(target), -1, static_cast<double>(vertex_count_)};
  }
  void look_up(std::span<Search> searches) { narrow(sorted_indices_, searches); }
  static bool has_found(const Search& search) { return search.low == search.key; }

  Column indices;
  Column weights;

 private:
  [[nodiscard]] Range checked_edges(Id vertex, Id begin, Id end) const;
  void narrow(Column& column, std::span<Search> searches);
  // Empties the ranges of the draws that it settles.
  void settle_by_sketch(std::span<Draw> draws);
  // Sets each one's `from` to where its `edge` begins. That may be the end of its edges.
  void locate(std::span<Draw> draws);

  Column indptr_;
  Column marks_;
  Column sorted_indices_;
  const Id vertex_count_;
  const Id target_count_;
  const WeightSketch sketch_;
  std::vector<Id> places_;
  std::vector<Range> ranges_;
  std::vector<Search> searches_;
  std::vector<Search*> open_;
  std::vector<Draw> ends_;
};

// Shares `count` items among the call's threads, as use(csr, range of up to `most` items).
void in_slices(const Graph& graph, LongCall& call, Id count, Id most,
               const std::function<void(Csr&, Range)>& use);
