// The loops of sampling and of embedding updates that NumPy has no fast form of. _kernels.py calls
// them through ctypes, without the GIL. They work on arrays alone, and Python fetches the rows.
#include <fairfetch/fairfetch.h>

#include <algorithm>
#include <numeric>
#include <span>

#include "base/random.h"

namespace {

using Id = std::int64_t;

// A vertex's edges, as two neighbouring entries of a CSR graph's indptr.
struct Edges {
  [[nodiscard]] Id count() const { return end - begin; }

  Id begin;
  Id end;
};

// Floyd's algorithm, which costs nothing for the edges that it leaves. It keeps them sorted.
void choose_few(Edges edges, std::span<Id> chosen, ff::Random& random) {
  Id highest = edges.end - std::ssize(chosen);
  for (auto end = chosen.begin(); end != chosen.end(); ++end, ++highest) {
    const auto drawn = static_cast<Id>(random.between(edges.begin, highest));
    if (std::find(chosen.begin(), end, drawn) != end) {
      *end = highest;
      continue;
    }
    auto place = end;
    for (; place != chosen.begin() && place[-1] > drawn; --place) *place = place[-1];
    *place = drawn;
  }
}

// Knuth's selection sampling, which takes a step for each edge.
void choose_many(Edges edges, std::span<Id> chosen, ff::Random& random) {
  for (Id edge = edges.begin; !chosen.empty(); ++edge) {
    if (random.below(edges.end - edge) >= chosen.size()) continue;
    chosen.front() = edge;
    chosen = chosen.subspan(1);
  }
}

void choose(Edges edges, bool replace, std::span<Id> chosen, ff::Random& random) {
  constexpr Id kMovesPerDraw = 8;
  const Id count = std::ssize(chosen);
  if (replace) {
    for (Id& edge : chosen) edge = static_cast<Id>(random.between(edges.begin, edges.end - 1));
  } else if (count == edges.count()) {
    std::iota(chosen.begin(), chosen.end(), edges.begin);
  } else if (count / kMovesPerDraw < edges.count() / count) {
    choose_few(edges, chosen, random);
  } else {
    choose_many(edges, chosen, random);
  }
}

}  // namespace

extern "C" {

// Draws counts[i] of each vertex's edges, uniformly, into `chosen` back to back. The vertex has
// that many or, with `replace`, any.
FF_API void choose_edges(const Edges* edges, const Id* counts, std::size_t vertices, bool replace,
                         std::uint64_t seed, Id* chosen) {
  ff::Random random(seed);
  for (std::size_t i = 0; i < vertices; chosen += counts[i++]) {
    if (counts[i] > 0) choose(edges[i], replace, {chosen, chosen + counts[i]}, random);
  }
}

// `distinct` starts with `known` ids, and has room for `count` more. Appends those of `ids` that it
// lacks, gives each one's first place in it, and returns its new length. `cells` is zeroed, and is
// a power of two that exceeds known + count.
FF_API std::size_t number_ids(const Id* ids, std::size_t count, Id* distinct, std::size_t known,
                              Id* places, std::uint32_t* cells, std::size_t cell_count) {
  const auto cell_of = [&](Id id) -> std::uint32_t& {
    std::size_t at = ff::mix(id) & (cell_count - 1);
    while (cells[at] != 0 && distinct[cells[at] - 1] != id) at = (at + 1) & (cell_count - 1);
    return cells[at];
  };
  for (std::size_t i = known; i > 0; --i) cell_of(distinct[i - 1]) = i;
  for (std::size_t i = 0; i < count; ++i) {
    std::uint32_t& cell = cell_of(ids[i]);
    if (cell == 0) {
      distinct[known] = ids[i];
      cell = ++known;
    }
    places[i] = cell - 1;
  }
  return known;
}

}  // extern "C"
