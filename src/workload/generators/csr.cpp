#include "workload/generators/csr.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <optional>
#include <ranges>
#include <utility>

#include "workload/text_file.h"

namespace ff {
namespace {

using Edges = std::vector<std::pair<std::uint32_t, std::uint32_t>>;

// A ring of short edges keeps it connected. The rest attach by popularity, or stay nearby.
Edges random_edges(std::uint64_t vertices, const GraphShape& shape, Random& random) {
  constexpr std::uint64_t kCommunity = 64;
  const Popularity popularity(vertices, 0.65, random);
  const Ids ring = shuffled_ids(vertices, random);
  Edges edges;
  for (std::uint64_t i = 0; i < vertices * shape.mean_degree / 2; ++i) {
    const std::uint32_t from = i < vertices ? ring[i] : popularity.draw(random);
    const std::uint32_t far = i < vertices ? ring[(i + 1) % vertices] : popularity.draw(random);
    const std::uint32_t near = (from + random.between(1, kCommunity)) % vertices;
    edges.emplace_back(from, random.chance(shape.locality) ? near : far);
  }
  return edges;
}

// Whether it begins with two columns' names, which may have spaces. "1e+05" is a vertex.
bool is_header(std::string_view line) {
  const std::string text(line);
  std::vector<std::string> names = absl::StrSplit(text, absl::ByAnyChar(",;\t"));
  if (names.size() < 2) names = absl::StrSplit(text, ' ', absl::SkipEmpty());
  const auto is_letter = [](unsigned char byte) { return byte >= 0x80 || std::isalpha(byte) != 0; };
  return std::ranges::any_of(names[0], is_letter) &&
         std::ranges::none_of(names | std::views::take(2), [](std::string name) {
           std::erase(name, '"');
           double number = 0;
           return absl::SimpleAtod(name, &number);
         });
}

// Each edge's two ids, one after the other.
std::vector<std::uint64_t> read_ends(const std::filesystem::path& path) {
  std::string banner;  // Of a Matrix Market file.
  bool is_first = true;
  TextFile file(path, ",;\t ", [&](std::string_view line) {
    if (!line.starts_with('%')) return std::exchange(is_first, false) && is_header(line);
    const std::string comment = absl::AsciiStrToLower(std::string(line));
    if (is_first && absl::StrContains(comment, "%matrixmarket")) banner = comment;
    return true;
  });
  bool has_row = file.next_row();
  std::optional<std::uint64_t> entries;
  if (has_row && !banner.empty()) {
    if (!absl::StrContains(banner, "coordinate")) {
      file.reject("a Matrix Market file must have the format 'coordinate' to be an edge list");
    }
    entries = file.number(2, "the number of entries");
    has_row = file.next_row();
  }
  std::vector<std::uint64_t> ends;
  for (; has_row; has_row = file.next_row()) {
    ends.push_back(file.number(0, "the first vertex"));
    ends.push_back(file.number(1, "the second vertex"));
  }
  if (entries && *entries != ends.size() / 2) {
    file.reject("the line of sizes counts {} entries, but there are {}", *entries, ends.size() / 2);
  }
  if (std::ranges::adjacent_find(ends, std::not_equal_to{}) == ends.end()) {
    file.reject("the graph needs two vertices at least");
  }
  return ends;
}

// Numbers the vertices densely, in the order of the file's ids.
Edges read_edges(const std::filesystem::path& path) {
  const std::vector<std::uint64_t> ends = read_ends(path);
  std::vector<std::uint64_t> ids = ends;
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  const auto dense = [&](std::uint64_t id) {
    return std::ranges::lower_bound(ids, id) - ids.begin();
  };
  Edges edges;
  for (std::size_t i = 0; i < ends.size(); i += 2)
    edges.emplace_back(dense(ends[i]), dense(ends[i + 1]));
  return edges;
}

}  // namespace

FarGraph::FarGraph(Tracer& tracer, GraphShape shape) : tracer_(tracer) {
  const std::filesystem::path& file = tracer.options().file;
  const std::uint64_t bytes_each = 8 + shape.mean_degree * shape.edge_bytes + shape.vertex_bytes;
  Edges edges = file.empty()
                    ? random_edges(tracer.data_bytes() / bytes_each, shape, tracer.data_random())
                    : read_edges(file);
  for (std::size_t i = edges.size(); i-- > 0;) edges.emplace_back(edges[i].second, edges[i].first);
  std::ranges::sort(edges);
  edges.erase(std::unique(edges.begin(), edges.end()), edges.end());
  for (const auto& [from, to] : edges) {
    starts_.resize(from + 1, targets_.size());
    targets_.push_back(to);
  }
  starts_.push_back(targets_.size());

  if (!file.empty()) shape.vertex_bytes = std::bit_floor(tracer.data_bytes() / size() | 8);
  offsets_ = tracer.allocate("offsets", starts_.size(), 8);
  edges_ = tracer.allocate("edges", targets_.size(), shape.edge_bytes);
  payloads_ = tracer.allocate("vertices", size(), shape.vertex_bytes);
}

std::span<const std::uint32_t> FarGraph::neighbours(std::uint32_t vertex, double edge_ns) {
  read_offsets(vertex);
  tracer_.scan(edges_, starts_[vertex], degree(vertex), edge_ns);
  return {&targets_[starts_[vertex]], degree(vertex)};
}

std::uint32_t FarGraph::neighbour(std::uint32_t vertex, std::uint64_t index) {
  tracer_.read(edges_, starts_[vertex] + index);
  return targets_[starts_[vertex] + index];
}

}  // namespace ff
