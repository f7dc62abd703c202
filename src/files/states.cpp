// `.fairfetch-states/NAME` has each state's bytes, then a footer, and then the footer's length (4).
// The footer is the MessagePack array `["fairfetch states 1", table, [states], checksum]`, in which
// each region is `[rule, size, bytes in a block, bytes in the first block, [blocks in an extent,
// blocks in the first], [bytes in a row, bytes in its state]]`. The last pair is missing or zeros
// unless the table keeps that state in its own blocks. Its bytes are then its region's one block,
// and all the rows' states back to back. The checksum is the CRC32C of the table's file, from 0 and
// with no inversion.
#include "files/states.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/interrupt.h"
#include "base/pack.h"
#include "base/printable.h"
#include "client/c_api_regions.h"
#include "client/c_api_rows.h"
#include "client/c_api_sync.h"
#include "client/c_api_versions.h"
#include "client/inline_states.h"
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
  // Such a state's bytes are its region's one block, and then all that its table's blocks keep.
  InlineStates inline_states;

  FF_FIELDS(rule, size_bytes, block_bytes, first_block_bytes, extents, inline_states)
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
  return {std::move(rule),        size_bytes,   info.block_bytes,
          info.first_block_bytes, info.extents, info.inline_states};
}

std::string rule_of(const Entry& state, const fairfetch::Region& table) {
  return state.path.substr(state_prefix(table.id()).size());
}

// The footer and its length. The checksum always takes four bytes, so the size is known before it.
std::string tail_of(Footer footer) {
  const std::uint32_t checksum = std::exchange(footer.table_checksum, UINT32_MAX);
  std::string tail = pack(footer);
  const auto length = static_cast<FooterLength>(tail.size());
  for (std::size_t at = 0; at < sizeof checksum; ++at)
    tail.rbegin()[static_cast<std::ptrdiff_t>(at)] = static_cast<char>(checksum >> (8 * at));
  return tail.append(reinterpret_cast<const char*>(&length), sizeof length);
}

ByteSource bytes_of(const Input& file) {
  return [&](std::uint64_t offset, std::span<std::byte> out) { file.read(offset, out); };
}

ByteSource bytes_of(const fairfetch::Region& region) {
  return [&](std::uint64_t offset, std::span<std::byte> out) {
    if (!out.empty()) region.gather({&offset, 1}, out.size(), out);
  };
}

const InlineStates& inline_states_of(const fairfetch::Region& region) {
  return region.get()->handle->info().inline_states;
}

// These two are of a state as the file has it.
std::uint64_t inline_size(const fairfetch::Region& table, std::uint64_t table_bytes) {
  return kBlockBytes + inline_state_bytes(table.get()->handle->info(), table_bytes);
}

ByteSource bytes_of(const fairfetch::Region& state, const fairfetch::Region& table) {
  if (!inline_states_of(state)) return bytes_of(state);
  return [&](std::uint64_t offset, std::span<std::byte> out) {
    const std::size_t head = std::min(out.size(), kBlockBytes - std::min(kBlockBytes, offset));
    bytes_of(state)(offset, out.first(head));
    if (head == out.size()) return;
    const Span span{offset + head - kBlockBytes, offset + out.size() - kBlockBytes};
    read_inline_states(*table.get(), {&span, 1}, out.subspan(head).data());
  };
}

void read_in_parts(const ByteSource& source, Span span,
                   const std::function<void(std::uint64_t offset, Bytes)>& use) {
  std::vector<std::byte> buffer(1 << 20);
  for (std::uint64_t offset = span.begin; offset < span.end; offset += buffer.size()) {
    throw_if_interrupted();
    const auto part = std::span(buffer).first(std::min(buffer.size(), span.end - offset));
    source(offset, part);
    use(offset, part);
  }
}

// Returns how many bytes that were.
std::uint64_t unload_state(const fairfetch::Region& state, const fairfetch::Region& table,
                           const std::function<void(Bytes)>& append) {
  if (!inline_states_of(state)) return unload_region(state, append);
  if (table.info().kind != FF_REGION_SEALED) table.refresh_to(UINT64_MAX);
  const std::uint64_t size_bytes = inline_size(table, table.info().size_bytes);
  read_in_parts(bytes_of(state, table), {0, size_bytes},
                [&](std::uint64_t /*offset*/, Bytes part) { append(part); });
  return size_bytes;
}

bool fits_in_table(const Shape& state, const Shape& table) {
  return state.inline_states == table.inline_states && state.size_bytes >= kBlockBytes &&
         state.size_bytes - kBlockBytes <=
             inline_state_bytes({.inline_states = table.inline_states}, table.size_bytes);
}

std::optional<Footer> read_footer(const ByteSource& file, std::uint64_t size_bytes) {
  constexpr FooterLength kMostBytes = 1 << 20;
  FooterLength length = 0;
  if (size_bytes < sizeof length) return std::nullopt;
  std::uint64_t rest = size_bytes - sizeof length;
  file(rest, std::as_writable_bytes(std::span(&length, 1)));
  if (length > rest || length > kMostBytes) return std::nullopt;
  std::string packed(length, '\0');
  file(rest -= length, std::as_writable_bytes(std::span(packed)));
  try {
    const auto footer = unpack<Footer>(packed);
    for (const Shape& state : footer.states) {
      if (state.size_bytes > rest) return std::nullopt;
      if (state.inline_states && !fits_in_table(state, footer.table)) return std::nullopt;
      rest -= state.size_bytes;
    }
    return rest == 0 && footer.format == kFormat ? std::optional(footer) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::uint32_t checksum_of(const ByteSource& file, std::uint64_t size_bytes) {
  std::uint32_t sum = 0;
  read_in_parts(file, {0, size_bytes},
                [&](std::uint64_t /*offset*/, Bytes part) { sum = extend_checksum(sum, part); });
  return sum;
}

[[noreturn]] void refuse_states(const fs::path& path) {
  fail(FF_INVALID, "{} is damaged, or has another table's states: get it again, or remove it",
       printable(path.string()));
}

Footer checked_footer(const Input& file, const fs::path& path, std::uint64_t table_bytes) {
  const auto footer = read_footer(bytes_of(file), file.size_bytes());
  if (!footer || footer->table.size_bytes != table_bytes) refuse_states(path);
  return *footer;
}

fairfetch::Region create_hidden(const fairfetch::Job& job, std::string name, ff_region_kind kind,
                                const Shape& shape, const Likeness& like) {
  const JobCall call{.verb = JobVerb::kCreate,
                     .name = std::move(name),
                     .size_bytes = shape.size_bytes,
                     .kind = static_cast<RegionKind>(kind),
                     .replace = like.state_of == 0,
                     .hidden = true,
                     .block_bytes = shape.block_bytes,
                     .first_block_bytes = shape.first_block_bytes,
                     .like = like,
                     .inline_states = shape.inline_states};
  return {nullptr, add_region(job.get(), call)};
}

// They are hidden. If one is inline, so must the table be.
std::vector<fairfetch::Region> load_states(const fairfetch::Job& job,
                                           const fairfetch::Region& table, const Footer& footer,
                                           const ByteSource& file) {
  std::vector<fairfetch::Region> states;
  const std::uint64_t id = table.id();
  std::uint64_t start = 0;
  for (const Shape& state : footer.states) {
    const auto own = [&](std::uint64_t at, std::span<std::byte> out) { file(start + at, out); };
    Shape region = state;
    if (state.inline_states) region.size_bytes = kBlockBytes;
    states.push_back(create_hidden(job, '/' + state_prefix(id) + state.rule, table.info().kind,
                                   region, {id, id, state.extents}));
    load_region(states.back(), own);
    read_in_parts(own, {region.size_bytes, state.size_bytes}, [&](std::uint64_t at, Bytes part) {
      load_inline_states(*table.get(), at - kBlockBytes, part);
    });
    start += state.size_bytes;
  }
  return states;
}

void publish_together(std::span<const fairfetch::Region> regions) {
  std::vector<ff_region*> handles;
  for (const fairfetch::Region& region : regions) handles.push_back(region.get());
  publish_all(handles);
}

// The file that they come from may have been synced, and its caller deletes that next. All are of
// one job, so that they share one wait.
void publish_once_on_disk(const fairfetch::Region& table,
                          std::span<const fairfetch::Region> states) {
  std::vector<ff_region*> handles{table.get()};
  for (const fairfetch::Region& state : states) handles.push_back(state.get());
  sync_successors(handles);
  publish_together(states);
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
    const auto size_bytes = unload_state(state, table, std::bind_front(&Output::append, &output));
    footer.states.push_back(shape_of(state, rule_of(entry, table), size_bytes));
  }
  const auto table_bytes = unload_region(table, [&](Bytes bytes) {
    footer.table_checksum = extend_checksum(footer.table_checksum, bytes);
    append_rows(bytes);
  });
  footer.table = shape_of(table, "", table_bytes);
  const std::string tail = tail_of(footer);
  output.append(std::as_bytes(std::span(tail)));
  output.commit();
}

void check_states(const fs::path& table) {
  const fs::path path = states_path(table);
  const Input rows({table});
  const Footer footer = checked_footer(Input({path}), path, rows.size_bytes());
  if (footer.table_checksum != checksum_of(bytes_of(rows), rows.size_bytes())) refuse_states(path);
}

void put_with_states(const fairfetch::Job& job, const std::string& name,
                     const ff_region_options& options, const ByteSource& table,
                     const fs::path& path) {
  const Input file({path});
  const Footer footer = checked_footer(file, path, options.size_bytes);
  fairfetch::Region rows = create_hidden(job, name, options.kind, footer.table, {});
  load_region(rows, table);
  std::vector<fairfetch::Region> regions = load_states(job, rows, footer, bytes_of(file));
  regions.insert(regions.begin(), std::move(rows));
  publish_together(regions);
}

bool is_state(const fairfetch::Job& job, const std::string& name) try {
  return is_state_name(name) && job.open(name).get()->handle->info().state_of != 0;
} catch (const Error& error) {
  if (error.status() != FF_NOT_FOUND) throw;
  return false;
}

void require_no_state(const fairfetch::Job& job, const std::string& name) {
  if (!is_state(job, name)) return;
  fail(FF_INVALID, "'{}' is an optimizer's state, which no file can replace: leave that file out",
       printable(name));
}

bool is_file_of_states(const fairfetch::Region& region) {
  return read_footer(bytes_of(region), region.info().size_bytes).has_value();
}

bool adopt_states(const fairfetch::Job& job, const std::string& name,
                  const fairfetch::Region& table, const ByteSource& file,
                  std::uint64_t file_bytes) {
  const auto footer = read_footer(file, file_bytes);
  if (!footer || footer->states.empty() || footer->table.size_bytes != table.info().size_bytes ||
      footer->table_checksum != checksum_of(bytes_of(table), footer->table.size_bytes)) {
    return false;
  }
  const bool has_inline = std::ranges::any_of(
      footer->states, [](const Shape& state) { return static_cast<bool>(state.inline_states); });
  if (has_inline && table.info().kind != FF_REGION_SEALED)
    fail(FF_INVALID, "only a new table can take states that lie in its blocks: use put");
  if (!has_inline && footer->table.block_bytes == table.block_bytes() &&
      footer->table.first_block_bytes == table.first_block_bytes()) {
    publish_once_on_disk(job.open(name), load_states(job, table, *footer, file));
    return true;
  }
  if (table.info().kind != FF_REGION_SEALED) return false;
  const fairfetch::Region padded = create_hidden(job, name, FF_REGION_SEALED, footer->table, {});
  load_region(padded, bytes_of(table));
  // Nobody finds them before their table has its name, and they go with it if it never does.
  publish_once_on_disk(padded, load_states(job, padded, *footer, file));
  const ff_status status = seal_after(padded.get(), table.id());
  if (status != FF_EXISTS) fairfetch::check(status);
  return status == FF_OK;
}

StatesFile::StatesFile(const fairfetch::Job& job, std::shared_ptr<const fairfetch::Region> table,
                       std::span<const Entry> states)
    : table_(std::move(table)) {
  const auto size_of = [&](const fairfetch::Region& region) {
    if (region.info().kind != FF_REGION_SEALED) {
      region.refresh_to(UINT64_MAX);
      kind_ = FF_REGION_SHARED;
    }
    published_at_ = std::max(published_at_, region.get()->handle->info().published_at);
    id_ = mix(mix(id_ + region.id()) + region.info().size_bytes);
    return region.info().size_bytes;
  };
  Footer footer{std::string(kFormat), shape_of(*table_, "", size_of(*table_))};
  for (const Entry& entry : states) {
    fairfetch::Region state = job.open('/' + entry.path);
    std::uint64_t size_bytes = size_of(state);
    if (inline_states_of(state)) size_bytes = inline_size(*table_, footer.table.size_bytes);
    footer.states.push_back(shape_of(state, rule_of(entry, *table_), size_bytes));
    states_.emplace_back(std::move(state), size_bytes);
    size_bytes_ += size_bytes;
  }
  tail_ = tail_of(footer);
  size_bytes_ += tail_.size();
}

std::size_t StatesFile::read(std::uint64_t offset, std::span<std::byte> out) const {
  std::span rest = out;
  const auto read_part = [&](std::uint64_t part_bytes, const ByteSource& part) {
    const std::size_t length = std::min(rest.size(), part_bytes - std::min(part_bytes, offset));
    if (length != 0) part(offset, rest.first(length));
    rest = rest.subspan(length);
    offset -= std::min(part_bytes, offset);
  };
  for (const auto& [state, size_bytes] : states_) read_part(size_bytes, bytes_of(state, *table_));
  read_part(tail_.size(), [&](std::uint64_t start, std::span<std::byte> piece) {
    auto footer = unpack<Footer>(tail_.substr(0, tail_.size() - sizeof(FooterLength)));
    footer.table_checksum = checksum_of(bytes_of(*table_), footer.table.size_bytes);
    std::memcpy(piece.data(), &tail_of(footer)[start], piece.size());
  });
  return out.size() - rest.size();
}

}  // namespace ff
