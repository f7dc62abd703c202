#include "csr.h"

#include <numeric>
#include <utility>

namespace {

using std::to_string;

// Fewer take less time than starting a thread does.
constexpr Id kLeastItemsPerThread = 256;

[[noreturn]] void refuse_entry(const char* what, Id entry, Id end) {
  throw Failure(PyExc_IndexError,
                what + (" " + to_string(entry)) + " is not from 0 to " + to_string(end - 1));
}

void check_entries(const char* what, std::span<const Id> entries, Id end) {
  for (const Id entry : entries) {
    if (entry < 0 || entry >= end) refuse_entry(what, entry, end);
  }
}

[[noreturn]] void refuse_edges(Id vertex, Range edges, Id edge_count) {
  check_entries("indptr's entry", std::array{edges.begin, edges.end}, edge_count + 1);
  throw Failure(PyExc_ValueError, "indptr falls after vertex " + to_string(vertex));
}

// Guessing from the values finds most places in one or two reads. Every other later read halves the
// range instead, which bounds the worst case.
Id next_probe(const Search& search, int round) {
  double share = (search.key - search.low) / (search.high - search.low);
  if ((round >= 3 && round % 2 == 1) || !(share >= 0 && share < 1)) share = 0.5;
  const Range range = search.range;
  return std::min(range.begin + static_cast<Id>(share * range.count()), range.end - 1);
}

// The marks that cut these edges into groups.
Range inner_marks(Range edges) {
  return {edges.begin / kEdgesPerMark + 1, (edges.end - 1) / kEdgesPerMark + 1};
}

Range in_group(Range edges, Id group) {
  return {std::max(edges.begin, group * kEdgesPerMark),
          std::min(edges.end, (group + 1) * kEdgesPerMark)};
}

double share_within(const Search& group) {
  return (group.key - group.low) / (group.high - group.low);
}

void settle(Draw& draw, const Search& group, Id first, std::span<const double> weights) {
  std::array<double, kEdgesPerMark + 1> before;
  double total = before[0] = 0;
  for (std::size_t i = 0; i < weights.size(); ++i) before[i + 1] = total += weights[i];
  if (!(total > 0)) return;
  const double width = group.high - group.low;
  const double point = part_of(total, share_within(group));
  // The second condition keeps a point that was rounded up from landing past the last weight.
  std::size_t passed = 0;
  for (std::size_t size = weights.size(); size > 1; size -= size / 2) {
    const double sum = before[passed + size / 2];
    passed += size / 2 * (static_cast<int>(sum <= point) & static_cast<int>(sum < total));
  }
  draw.edge = first + passed;
  draw.from = group.low + before[passed] / total * width;
  draw.to = group.low + before[passed + 1] / total * width;
}

}  // namespace

Csr::Csr(const Graph& graph, LongCall& call)
    : indices(graph.indices, call),
      weights(graph.weights, call),
      indptr_(graph.indptr, call),
      marks_(graph.marks, call),
      sorted_indices_(graph.sorted_indices, call),
      vertex_count_(graph.indptr.length - 1),
      target_count_(graph.target_count),
      sketch_(graph.sketch) {}

inline Range Csr::checked_edges(Id vertex, Id begin, Id end) const {
  if (begin < 0 || end < begin || end > indices.length()) {
    refuse_edges(vertex, {begin, end}, indices.length());
  }
  return {begin, end};
}

void Csr::find_edges(std::span<const Id> vertices, Range* edges) {
  check_entries("vertex", vertices, vertex_count_);
  places_.resize(2 * vertices.size());
  for (Id* place = places_.data(); const Id vertex : vertices) {
    *place++ = vertex;
    *place++ = vertex + 1;
  }
  const Id* ends = places_.data();
  indptr_.gather(places_, places_.data());
  for (std::size_t i = 0; i < vertices.size(); ++i, ends += 2) {
    edges[i] = checked_edges(vertices[i], ends[0], ends[1]);
  }
}

void Csr::find_edges(Range vertices, Range* edges) {
  check_entries("vertex", std::array{vertices.begin, vertices.end - 1}, vertex_count_);
  places_.clear();
  indptr_.read<Id>(std::array{Range{vertices.begin, vertices.end + 1}},
                   [&](std::size_t /*index*/, Id /*first*/, std::span<const Id> ends) {
                     places_.insert(places_.end(), ends.begin(), ends.end());
                   });
  for (Id i = 0; i < vertices.count(); ++i) {
    edges[i] = checked_edges(vertices.begin + i, places_[i], places_[i + 1]);
  }
}

void Csr::follow(std::span<const Range> edges, Id* targets) {
  indices.read<Id>(edges, [&](std::size_t /*index*/, Id /*first*/, std::span<const Id> found) {
    const auto end = static_cast<std::uint64_t>(target_count_);
    for (Id* next = std::exchange(targets, targets + found.size()); const Id target : found) {
      if (static_cast<std::uint64_t>(target) >= end) refuse_entry("indices' entry", target, end);
      *next++ = target;
    }
  });
}

void Csr::follow(std::span<const Id> edges, Id* targets) {
  std::span<const Id> real = edges;
  if (std::ranges::find(edges, kNoEdge) != edges.end()) {
    places_.resize(edges.size());
    real = {places_.begin(), std::ranges::remove_copy(edges, places_.begin(), kNoEdge).out};
  }
  indices.gather(real, targets);
  check_entries("indices' entry", {targets, real.size()}, target_count_);
  for (std::size_t i = edges.size(), found = real.size(); i > found; --i) {
    targets[i - 1] = edges[i - 1] == kNoEdge ? kNoEdge : targets[--found];
  }
}

void Csr::draw_by_weight(std::span<Draw> draws, Wanted wanted) {
  searches_.resize(draws.size());
  std::ranges::transform(draws, searches_.begin(), [](const Draw& draw) {
    return Search{inner_marks(draw.edges), draw.point, 0, 1};
  });
  narrow(marks_, searches_);
  ranges_.resize(draws.size());
  for (std::size_t i = 0; i < draws.size(); ++i) {
    ranges_[i] = in_group(draws[i].edges, searches_[i].range.begin - 1);
  }
  if (wanted != Wanted::kEdgesAndPlaces && has_sketch()) settle_by_sketch(draws);
  if (wanted == Wanted::kSketchedEdges) return;
  weights.read<double>(ranges_, [&](std::size_t i, Id first, std::span<const double> group) {
    settle(draws[i], searches_[i], first, group);
  });
}

void Csr::settle_by_sketch(std::span<Draw> draws) {
  constexpr std::size_t kLookAhead = 16;
  for (std::size_t i = 0; i < draws.size(); ++i) {
    const auto* coming =
        sketch_.record_of(ranges_[std::min(i + kLookAhead, draws.size() - 1)].begin);
    __builtin_prefetch(coming);
    __builtin_prefetch(coming + 1 + sketch_.low_bits);
    const Id edge = sketch_.find(ranges_[i], share_within(searches_[i]));
    if (edge == WeightSketch::kUnsettled) continue;
    draws[i].edge = edge;
    ranges_[i].end = ranges_[i].begin;
  }
}

void Csr::find_shares(std::span<Share> shares) {
  searches_.clear();
  for (const Share& share : shares) {
    searches_.push_back(search_for(share.target - 1, share.edges));
    searches_.push_back(search_for(share.target, share.edges));
  }
  look_up(searches_);
  ends_.clear();
  for (auto end = searches_.begin(); Share & share : shares) {
    const Range run{end[0].range.begin, end[1].range.begin};
    end += 2;
    share.share = static_cast<double>(run.count()) / static_cast<double>(share.edges.count());
    if (!is_weighted() || run.count() <= 0) continue;
    for (const Id edge : {run.begin, run.end}) ends_.push_back({share.edges, 0, edge});
  }
  if (ends_.empty()) return;
  locate(ends_);
  for (auto end = ends_.begin(); Share & share : shares) {
    if (share.share <= 0) continue;
    share.share = end[1].from - end[0].from;
    end += 2;
  }
}

void Csr::locate(std::span<Draw> draws) {
  // The group of the edge before, if there is one, so that both ends of a run usually share it.
  const auto group_of = [](const Draw& draw) {
    return std::max(draw.edge - 1, draw.edges.begin) / kEdgesPerMark;
  };
  ranges_.clear();
  for (Draw& draw : draws) {
    const Range inner = inner_marks(draw.edges);
    ranges_.push_back(
        {std::max(group_of(draw), inner.begin), std::min(group_of(draw) + 2, inner.end)});
    draw.from = 0;
    draw.to = 1;
  }
  marks_.read<double>(ranges_, [&](std::size_t i, Id first, std::span<const double> marks) {
    const Id group = group_of(draws[i]);
    if (first == group) draws[i].from = marks.front();
    if (first + std::ssize(marks) == group + 2) draws[i].to = marks.back();
  });
  for (std::size_t i = 0; i < draws.size(); ++i)
    ranges_[i] = in_group(draws[i].edges, group_of(draws[i]));
  weights.read<double>(ranges_, [&](std::size_t i, Id first, std::span<const double> group) {
    Draw& draw = draws[i];
    const auto split = group.begin() + (draw.edge - first);
    const double before = std::accumulate(group.begin(), split, 0.0);
    const double total = std::accumulate(split, group.end(), before);
    if (total > 0) draw.from += before / total * (draw.to - draw.from);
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
