#include "files/folders.h"

#include <set>

#include "base/error.h"
#include "base/interrupt.h"
#include "base/parallel.h"
#include "base/printable.h"
#include "client/state_names.h"
#include "controller/names.h"
#include "files/listing.h"
#include "files/locks_folder.h"
#include "files/progress_bar.h"
#include "files/states.h"
#include "files/whole_regions.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

// A batch's files share their calls to the controller, and are all open at once. Together the
// threads stay within the usual limit of 1,024 descriptors.
constexpr std::size_t kThreads = 6;
constexpr std::size_t kBatchFiles = 128;
// Old versions go only once their batch is published, and take room until then.
constexpr std::uint64_t kBatchBytes = 32 << 20;

// A file, or an empty folder.
struct Item {
  std::string name;
  fs::path path;
  std::uint64_t size_bytes = 0;
  // The file of its optimizers' states. Empty if `put` has none, or `get` has a region to go there.
  fs::path states;

  [[nodiscard]] bool is_folder() const { return name.ends_with('/'); }
};
using Items = std::span<const Item>;

std::string prefix_of(std::string name) {
  if (!name.ends_with('/')) name += '/';
  return name.substr(name.starts_with('/') ? 1 : 0);
}

bool may_name_a_tenant(const std::string& name) {
  const std::string prefix = prefix_of(name);
  return !name.starts_with('/') && prefix.find('/') + 1 != prefix.size();
}

// Only the catalog knows whether `head` is the name of the job's own tenant, with a slash.
bool is_own_folder(const fairfetch::Job& job, const std::string& head, const std::string& folder) {
  const auto own = list_names(job, folder, Listed::kAllBelow);
  try {
    return !own.empty() && job.open(head + own[0].path).id() == job.open('/' + own[0].path).id();
  } catch (const Error& error) {
    if (error.status() == FF_UNAVAILABLE) throw;
    return false;
  }
}

// As listings spell it. A tenant's name may have slashes too.
std::string listed_prefix(const fairfetch::Job& job, const std::string& name) {
  std::string prefix = prefix_of(name);
  if (!may_name_a_tenant(name)) return prefix;
  for (std::size_t rest = prefix.find('/') + 1; rest < prefix.size();
       rest = prefix.find('/', rest) + 1) {
    if (is_own_folder(job, prefix.substr(0, rest), prefix.substr(rest))) return prefix.substr(rest);
  }
  return prefix;
}

// Each batch gets a way of its own into the job, since each makes one call at a time.
void copy_all(const fairfetch::Job& job, Items items,
              const std::function<void(const fairfetch::Job&, Items, ProgressBar&)>& copy) {
  std::vector<Items> batches;
  std::uint64_t total = 0;
  for (Items rest = items; !rest.empty(); rest = rest.subspan(batches.back().size())) {
    const std::uint64_t most = total + kBatchBytes;
    std::size_t count = 0;
    while (count < std::min(kBatchFiles, rest.size()) && total < most) {
      total += rest[count++].size_bytes;
    }
    batches.push_back(rest.first(count));
  }
  ProgressBar progress(items.size(), total);
  parallel_for(batches.size(), kThreads, [&](std::size_t at) {
    throw_if_interrupted();
    copy(fairfetch::Job::join(job.token()), batches[at], progress);
  });
}

// `call(names, handles)` is ff_open_many or the like.
template <typename Call>
std::vector<fairfetch::Region> regions_of(Items items, const Call& call) {
  std::vector<const char*> names;
  for (const Item& item : items) names.push_back(item.name.c_str());
  std::vector<ff_region*> handles(items.size());
  fairfetch::check(call(names.data(), handles.data()));  // If it fails, the job closes the others.
  std::vector<fairfetch::Region> regions;
  regions.reserve(handles.size());
  for (ff_region* handle : handles) regions.emplace_back(nullptr, handle);
  return regions;
}

bool holds_states(const fs::directory_entry& entry, const fs::path& rest) {
  if (entry.is_directory()) return rest.filename() == kLocalStateFolder;
  if (rest.parent_path().filename() != kLocalStateFolder) return false;
  if (fs::is_regular_file(entry.path().parent_path().parent_path() / rest.filename())) return true;
  fail(FF_INVALID, "{} has the states of a table that is missing: rename it too, or remove it",
       printable(entry.path().string()));
}

// It refuses what can't be copied before anything is.
std::vector<Item> local_items(const std::string& name, const fs::path& folder) {
  const std::string prefix = prefix_of(name);
  const std::string spelled = may_name_a_tenant(name) ? prefix : '/' + prefix;
  std::vector<Item> items;
  const auto add = [&](const fs::path& path, const std::string& rest, std::uint64_t size_bytes) {
    try {
      check_region_name(prefix + rest);
      check_new_name("region", prefix + rest);
    } catch (const Error& error) {
      fail(FF_INVALID, "{}: {}", printable(path.string()), error.what());
    }
    Item& item = items.emplace_back(Item{spelled + rest, path, size_bytes});
    if (item.is_folder() || !fs::exists(states_path(path))) return;
    check_states(path);
    item.states = states_path(path);
  };
  if (fs::is_empty(folder) && !prefix.empty()) add(folder, "", 0);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    const std::string rest = entry.path().lexically_relative(folder);
    if (holds_states(entry, rest)) continue;
    if (entry.is_regular_file()) {
      add(entry, rest, entry.file_size());
    } else if (entry.is_symlink() || !entry.is_directory()) {
      fail(FF_INVALID, "{} is not a file, a link to a file, or a folder",
           printable(entry.path().string()));
    } else if (fs::is_empty(entry)) {
      add(entry, rest + '/', 0);
    }
  }
  std::ranges::sort(items, {}, &Item::name);
  return items;
}

ByteSource counted(const Input& input, ProgressBar& progress) {
  return [&](std::uint64_t offset, std::span<std::byte> out) {
    input.read(offset, out);
    progress.add(0, out.size());
  };
}

void put_untrained(const PutShape& shape, const fairfetch::Job& job, Items items,
                   ProgressBar& progress) {
  std::vector<Input> inputs;
  std::vector<ff_region_options> options;
  std::vector<std::size_t> row_bytes;
  for (const Item& item : items) {
    const Input& input =
        inputs.emplace_back(LocalPlace{item.is_folder() ? "/dev/null" : item.path});
    options.push_back(shape.options_for(input));
    row_bytes.push_back(shape.row_bytes_of(input));
  }
  std::vector<fairfetch::Region> regions;
  if (std::ranges::max(row_bytes) == 0) {
    regions = regions_of(items, [&](const char* const* names, ff_region** handles) {
      return ff_create_many(job.get(), names, options.data(), items.size(), handles, nullptr);
    });
  }
  std::vector<ff_region*> handles;
  for (std::size_t at = 0; at < items.size(); ++at) {
    if (at == regions.size()) {
      regions.push_back(job.create_hidden(items[at].name, options[at], row_bytes[at]));
    }
    load_region(regions[at], counted(inputs[at], progress));
    handles.push_back(regions[at].get());
  }
  fairfetch::check(ff_publish_many(handles.data(), handles.size(), nullptr));
}

void put_batch(const PutShape& shape, const fairfetch::Job& job, Items items,
               ProgressBar& progress) {
  std::vector<Item> untrained;
  for (const Item& item : items) {
    if (item.states.empty()) {
      untrained.push_back(item);
      continue;
    }
    const Input input({item.path});
    put_with_states(job, item.name, shape.options_for(input), counted(input, progress),
                    item.states);
  }
  if (!untrained.empty()) put_untrained(shape, job, untrained, progress);
  progress.add(items.size(), 0);
}

void get_file(const fairfetch::Job& job, const Item& item, const fairfetch::Region& region,
              std::span<const Entry> states, ProgressBar& progress) {
  if (!states.empty() && item.path.parent_path().filename() == kLocalStateFolder) {
    get_with_states(job, region, states, item.path, [](Bytes /*rows*/) {});
    return progress.add(1, item.size_bytes);
  }
  Output output(find_place(item.path, STDOUT_FILENO));
  const auto append = [&](Bytes bytes) {
    output.append(bytes);
    progress.add(0, bytes.size());
  };
  if (states.empty()) {
    unload_region(region, append);
  } else if (item.states.empty()) {
    fail(FF_INVALID, "the states of '{}' would replace a region in '{}': rename that folder",
         item.name.substr(1), kLocalStateFolder);
  } else {
    get_with_states(job, region, states, item.states, append);
  }
  output.commit();
  // Only now, or the earlier copy's rows could be left to pass for a table with no states.
  if (states.empty() && fs::exists(item.states)) fs::remove(item.states);
  progress.add(1, 0);
}

void get_batch(const fairfetch::Job& job, Items items, ProgressBar& progress) {
  const auto regions = regions_of(items, [&](const char* const* names, ff_region** handles) {
    return ff_open_many(job.get(), names, items.size(), handles, nullptr);
  });
  const auto states = list_names(job, std::string(kStateFolder), Listed::kAllBelow);
  for (std::size_t at = 0; at < items.size(); ++at) {
    get_file(job, items[at], regions[at], states_of(regions[at].id(), states), progress);
  }
}

// All but the states of the tables among them, which go with those. They also replace a file
// that an earlier table of that name has left.
std::vector<Entry> entries_to_get(const fairfetch::Job& job, const std::string& prefix) {
  std::vector<Entry> entries = list_names(job, prefix, Listed::kAllBelow);
  std::erase_if(entries, [](const Entry& entry) { return entry.path.starts_with(kLocksFolder); });
  const auto states = list_names(job, std::string(kStateFolder), Listed::kAllBelow);
  std::set<std::string> state_names;
  std::set<std::string> state_files;
  for (const Entry& entry : entries) {
    for (const Entry& state : states_of(entry.id, states)) {
      state_names.insert(state.path);
      state_files.insert(states_path(entry.path));
    }
  }
  std::erase_if(entries, [&](const Entry& entry) {
    if (!state_files.contains(entry.path)) return state_names.contains(entry.path);
    return !states_of(entry.id, states).empty() || is_file_of_states(job.open('/' + entry.path));
  });
  std::erase_if(entries, [&](const Entry& entry) {
    if (!prefix.empty() || !is_state(job, '/' + entry.path)) return false;
    fmt::print(stderr, "fairfetch: '{}' is left out, as its table is another tenant's\n",
               entry.path);
    return true;
  });
  return entries;
}

}  // namespace

std::string as_file_name(const std::string& name, std::span<const Entry> all) {
  if (name != "." && name != "..") return name;
  std::string free = name;
  const auto has_it = [&](const Entry& each) { return (each.path + '/').starts_with(free + '/'); };
  while (std::ranges::any_of(all, has_it)) free += '_';
  fmt::print(stderr, "fairfetch: the region '{}' goes to the file '{}'\n", name, free);
  return free;
}

bool has_folder(const fairfetch::Job& job, const std::string& name) {
  return !list_names(job, listed_prefix(job, name), Listed::kFirstPage).empty();
}

void put_folder(const fairfetch::Job& job, const std::string& name, const fs::path& folder,
                const PutShape& shape) {
  if (name.empty()) fail(FF_INVALID, "a folder needs a name: '/' is the top one");
  std::vector<Item> items = local_items(name, folder);
  for (const Item& item : items) require_no_state(job, item.name);
  copy_all(job, items, std::bind_front(put_batch, shape));
}

void get_folder(const fairfetch::Job& job, const std::string& name, const fs::path& folder) {
  if (folder == "-") fail(FF_INVALID, "'{}' is a folder, so it can't go to standard output", name);
  const std::string prefix = listed_prefix(job, name);
  std::vector<Item> files;
  std::set<fs::path> folders;
  std::set<fs::path> paths;
  const std::vector<Entry> entries = entries_to_get(job, prefix);
  for (const Entry& entry : entries) {
    const fs::path path = folder / as_file_name(entry.path, entries).substr(prefix.size());
    paths.insert(path);
    folders.insert(path.parent_path());
    if (!entry.is_folder()) files.push_back({'/' + entry.path, path, entry.size_bytes});
  }
  if (folders.empty()) fail(FF_NOT_FOUND, "there is no folder '{}'", printable(name));
  for (Item& file : files) {
    if (!paths.contains(states_path(file.path))) file.states = states_path(file.path);
    if (!folders.contains(file.path)) continue;
    fail(FF_INVALID, "'{}' is both a region and a folder: rename one", file.name.substr(1));
  }
  for (const fs::path& each : folders) {
    std::error_code error;
    fs::create_directories(each, error);
    if (error) fail(FF_INVALID, "{}: {}", each.string(), error.message());
    Output::sweep(each);
    if (fs::is_directory(each / kLocalStateFolder)) Output::sweep(each / kLocalStateFolder);
  }
  copy_all(job, files, get_batch);
}

}  // namespace ff
