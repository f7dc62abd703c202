#include "csr.h"

namespace {

using std::to_string;

// Fewer take less time than starting a thread does.
constexpr Id kLeastItemsPerThread = 256;

[[noreturn]] void refuse_entry(const char* what, Id entry, Id end) {
  throw Failure(PyExc_IndexError,
                what + (" " + to_string(entry)) + " is not from 0 to " + to_string(end - 1));
}

void check_entry(const char* what, Id entry, Id end) {
  if (entry < 0 || entry >= end) refuse_entry(what, entry, end);
}

// Guessing from the values finds most places in one or two reads. Every other later read halves the
// range instead, which bounds the worst case.
Id next_probe(const Search& search, int round) {
  double share = (search.key - search.low) / (search.high - search.low);
  if ((round >= 3 && round % 2 == 1) || !(share >= 0 && share < 1)) share = 0.5;
  const Range range = search.range;
  return std::min(range.begin + static_cast<Id>(share * range.count()), range.end - 1);
}

void settle(Draw& draw, const Search& group, Id first, std::span<const double> weights) {
  std::array<double, kEdgesPerMark + 1> before;
  double total = before[0] = 0;
  for (std::size_t i = 0; i < weights.size(); ++i) before[i + 1] = total += weights[i];
  if (!(total > 0)) return;
  const double width = group.high - group.low;
  const double point = (draw.point - group.low) / width * total;
  // The second condition keeps a point that was rounded up from landing past the last weight.
  std::size_t passed = 0;
  for (std::size_t i = 1; i < weights.size(); ++i) {
    passed += static_cast<int>(before[i] <= point) & static_cast<int>(before[i] < total);
  }
  draw.edge = first + passed;
  draw.from = group.low + before[passed] / total * width;
  draw.to = group.low + before[passed + 1] / total * width;
}

}  // namespace

Csr::Csr(const Graph& graph, LongCall& call)
    : indices(graph.indices, call),
      weights(graph.weights, call, kEdgesPerMark),
      indptr_(graph.indptr, call),
      marks_(graph.marks, call),
      sorted_indices_(graph.sorted_indices, call),
      vertex_count_(graph.indptr.length - 1) {}

void Csr::find_edges(std::span<const Id> vertices, Range* edges) {
  ranges_.resize(vertices.size());
  for (std::size_t i = 0; i < vertices.size(); ++i) {
    check_entry("vertex", vertices[i], vertex_count_);
    ranges_[i] = {vertices[i], vertices[i] + 2};
  }
  indptr_.read<Id>(ranges_, [&](std::size_t i, Id vertex, std::span<const Id> ends) {
    edges[i] = {ends[0], ends[1]};
    check_entry("indptr's entry", ends[0], indices.length() + 1);
    check_entry("indptr's entry", ends[1], indices.length() + 1);
    if (ends[1] < ends[0])
      throw Failure(PyExc_ValueError, "indptr falls after vertex " + to_string(vertex));
  });
}

void Csr::follow(std::span<const Range> edges, Id* targets) {
  indices.read<Id>(edges, [&](std::size_t /*index*/, Id /*first*/, std::span<const Id> found) {
    for (const Id target : found) {
      check_entry("indices' entry", target, vertex_count_);
      *targets++ = target;
    }
  });
}

void Csr::draw_by_weight(std::span<Draw> draws) {
  searches_.resize(draws.size());
  std::ranges::transform(draws, searches_.begin(), [](const Draw& draw) {
    const Range inner{draw.edges.begin / kEdgesPerMark + 1,
                      (draw.edges.end - 1) / kEdgesPerMark + 1};
    return Search{inner, draw.point, 0, 1};
  });
  narrow(marks_, searches_);
  ranges_.resize(draws.size());
  for (std::size_t i = 0; i < draws.size(); ++i) {
    const Id end = searches_[i].range.begin * kEdgesPerMark;
    ranges_[i] = {std::max(draws[i].edges.begin, end - kEdgesPerMark),
                  std::min(draws[i].edges.end, end)};
  }
  weights.read<double>(ranges_, [&](std::size_t i, Id first, std::span<const double> group) {
    settle(draws[i], searches_[i], first, group);
  });
}

void Csr::narrow(Column& column, std::span<Search> searches) {
  open_.resize(searches.size());
  std::ranges::transform(searches, open_.begin(), [](Search& search) { return &search; });
  for (int round = 0;; ++round) {
    std::size_t kept = 0;
    for (Search* search : open_) {
      open_[kept] = search;
      kept += search->range.count() > 0 ? 1 : 0;
    }
    if (kept == 0) return;
    open_.resize(kept);
    ranges_.resize(kept);
    const Id line = column.values_per_line();
    std::ranges::transform(open_, ranges_.begin(), [&](const Search* search) {
      const Id begin = next_probe(*search, round) & -line;
      return Range{std::max(begin, search->range.begin), std::min(begin + line, search->range.end)};
    });
    column.read<double>(ranges_, [&](std::size_t i, Id first, std::span<const double> values) {
      Search& search = *open_[i];
      const Id passed =
          std::ranges::count_if(values, [key = search.key](double value) { return value <= key; });
      if (passed > 0) {
        search.range.begin = first + passed;
        search.low = values[passed - 1];
      }
      if (passed < std::ssize(values)) {
        search.range.end = first + passed;
        search.high = values[passed];
      }
    });
  }
}

void in_slices(const Graph& graph, LongCall& call, Id count, Id most,
               const std::function<void(Csr&, Range)>& use) {
  const Id size = std::min(std::max(count / call.threads() + 1, kLeastItemsPerThread), most);
  std::atomic<Id> next = 0;
  call.on_threads((count + size - 1) / size, [&] {
    Csr csr(graph, call);
    for (Id begin = 0; (begin = next.fetch_add(size)) < count;) {
      use(csr, {begin, std::min(begin + size, count)});
    }
  });
}
