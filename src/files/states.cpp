#include "files/states.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/interrupt.h"
#include "base/pack.h"
#include "base/printable.h"
#include "client/c_api_regions.h"
#include "client/c_api_rows.h"
#include "client/state_names.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFormat = "fairfetch states 1";

struct Shape {
  std::string rule;  // Empty for the table.
  std::uint64_t size_bytes = 0;
  std::uint32_t block_bytes = 0;
  std::uint32_t first_block_bytes = 0;
  Extents extents;

  FF_FIELDS(rule, size_bytes, block_bytes, first_block_bytes, extents)
};

// It follows the states' bytes, and its own length ends the file.
struct Footer {
  std::string format;
  Shape table;
  std::vector<Shape> states;
  // The two files can't be replaced at one moment, so a killed `get` may leave one of each copy.
  std::uint32_t table_checksum = 0;

  FF_FIELDS(format, table, states, table_checksum)
};
using FooterLength = std::uint32_t;

Shape shape_of(const fairfetch::Region& region, std::string rule, std::uint64_t size_bytes) {
  const RegionInfo& info = region.get()->handle->info();
  return {std::move(rule), size_bytes, info.block_bytes, info.first_block_bytes, info.extents};
}

std::optional<Footer> read_footer(const Input& file) {
  FooterLength length = 0;
  if (file.size_bytes() < sizeof length) return std::nullopt;
  std::uint64_t rest = file.size_bytes() - sizeof length;
  file.read(rest, std::as_writable_bytes(std::span(&length, 1)));
  if (length > rest) return std::nullopt;
  std::string packed(length, '\0');
  file.read(rest -= length, std::as_writable_bytes(std::span(packed)));
  try {
    const auto footer = unpack<Footer>(packed);
    for (const Shape& state : footer.states) rest -= state.size_bytes;
    return rest == 0 && footer.format == kFormat ? std::optional(footer) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::uint32_t checksum_of(const Input& file) {
  std::vector<std::byte> buffer(1 << 20);
  std::uint32_t sum = 0;
  for (std::uint64_t offset = 0; offset < file.size_bytes(); offset += buffer.size()) {
    throw_if_interrupted();
    const auto part = std::span(buffer).first(std::min(buffer.size(), file.size_bytes() - offset));
    file.read(offset, part);
    sum = extend_checksum(sum, part);
  }
  return sum;
}

[[noreturn]] void refuse_states(const fs::path& path) {
  fail(FF_INVALID, "{} is damaged, or has another table's states: get it again, or remove it",
       printable(path.string()));
}

Footer checked_footer(const Input& file, const fs::path& path, std::uint64_t table_bytes) {
  const auto footer = read_footer(file);
  if (!footer || footer->table.size_bytes != table_bytes) refuse_states(path);
  return *footer;
}

}  // namespace

std::span<const Entry> states_of(std::uint64_t table, std::span<const Entry> all) {
  const std::string prefix = state_prefix(table);
  const auto first = std::ranges::lower_bound(all, prefix, {}, &Entry::path);
  const auto is_own = [&](const Entry& state) { return state.path.starts_with(prefix); };
  return {first, std::find_if_not(first, all.end(), is_own)};
}

void get_with_states(const fairfetch::Job& job, const fairfetch::Region& table,
                     std::span<const Entry> states, const fs::path& path,
                     const std::function<void(Bytes)>& append_rows) {
  fs::create_directory(path.parent_path());
  Output output(find_place(path, STDOUT_FILENO));
  Footer footer{std::string(kFormat)};
  for (const Entry& entry : states) {
    const fairfetch::Region state = job.open('/' + entry.path);
    const std::string rule = entry.path.substr(state_prefix(table.id()).size());
    const auto size_bytes = unload_region(state, std::bind_front(&Output::append, &output));
    footer.states.push_back(shape_of(state, rule, size_bytes));
  }
  const auto table_bytes = unload_region(table, [&](Bytes bytes) {
    footer.table_checksum = extend_checksum(footer.table_checksum, bytes);
    append_rows(bytes);
  });
  footer.table = shape_of(table, "", table_bytes);
  const std::string packed = pack(footer);
  const auto length = static_cast<FooterLength>(packed.size());
  output.append(std::as_bytes(std::span(packed)));
  output.append(std::as_bytes(std::span(&length, 1)));
  output.commit();
}

void check_states(const fs::path& table) {
  const fs::path path = states_path(table);
  const Input rows({table});
  const Footer footer = checked_footer(Input({path}), path, rows.size_bytes());
  if (footer.table_checksum != checksum_of(rows)) refuse_states(path);
}

void put_with_states(const fairfetch::Job& job, const std::string& name,
                     const ff_region_options& options, const ByteSource& table,
                     const fs::path& path) {
  const Input file({path});
  const Footer footer = checked_footer(file, path, options.size_bytes);
  std::vector<fairfetch::Region> regions;
  std::vector<ff_region*> handles;
  const auto create = [&](std::string new_name, const Shape& shape, const Likeness& like) {
    const JobCall call{.verb = JobVerb::kCreate,
                       .name = std::move(new_name),
                       .size_bytes = shape.size_bytes,
                       .kind = static_cast<RegionKind>(options.kind),
                       .replace = true,
                       .hidden = true,
                       .block_bytes = shape.block_bytes,
                       .first_block_bytes = shape.first_block_bytes,
                       .like = like};
    handles.push_back(regions.emplace_back(nullptr, add_region(job.get(), call)).get());
  };
  create(name, footer.table, {});
  load_region(regions.back(), table);
  const std::uint64_t id = regions.back().id();
  std::uint64_t start = 0;
  for (const Shape& state : footer.states) {
    create('/' + state_prefix(id) + state.rule, state, {id, id, state.extents});
    load_region(regions.back(), [&](std::uint64_t offset, std::span<std::byte> out) {
      file.read(start + offset, out);
    });
    start += state.size_bytes;
  }
  publish_all(handles);
}

}  // namespace ff
