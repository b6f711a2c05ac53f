#include "tools/forward/bookmark.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <ranges>
#include <sstream>

#include "base/error.h"

namespace tidecp::forward {
namespace {

Error cannot_write(const std::filesystem::path& path, std::error_code cause) {
  return {Code::kIo, "cannot write {}: {}; --state names another folder", path.string(),
          cause.message()};
}

}  // namespace

Bookmark::Bookmark(std::filesystem::path folder, std::string suffix, uint64_t first)
    : folder_(std::move(folder)), suffix_(std::move(suffix)), first_(first) {}

// A file has a line with the id of an event, one with the number of open findings and their ids,
// one with the cluster's name and one with its lineage. Release 0.6.0 knows only the first.
std::optional<Bookmark::Place> Bookmark::read(const std::filesystem::path& path) {
  std::ifstream file(path);
  Progress progress;
  if (!(file >> progress.after)) return std::nullopt;
  std::string line;
  std::getline(file.ignore(), line);
  std::istringstream ids(line);
  if (size_t count = 0; ids >> count) {
    std::set<uint64_t> open(std::istream_iterator<uint64_t>(ids), {});
    if (open.size() == count) progress.open = std::move(open);
  }
  std::string lineage;
  std::getline(file, progress.cluster) >> lineage;
  return Place{parse_lineage(lineage), std::move(progress)};
}

std::filesystem::path Bookmark::file_of(ClusterId id) const {
  return folder_ / fmt::format("{}-{}", lineage_text({id}), suffix_);
}

std::filesystem::path Bookmark::outlines_of(ClusterId id) const {
  return file_of(id) += ".findings";
}

// A file with no progress may be from before the cluster was restored, and got its ancestors.
std::optional<Progress> Bookmark::load(const Lineage& lineage) const {
  std::optional<Progress> found;
  for (const ClusterId id : std::views::reverse(lineage)) {
    std::optional<Place> stored = read(file_of(id));
    if (!stored) continue;
    found = std::move(stored->progress);
    found->is_own = id == lineage.back();
    if (found->after == 0) continue;
    if (found->cluster.empty()) found->cluster = lineage_text({lineage.front()});
    // An ancestor whose events are still being forwarded has not moved here, and keeps its name.
    if (!found->is_own && Outlines::is_in_use(outlines_of(id))) found->cluster.clear();
    break;
  }
  return found;
}

// Where an earlier forwarder left off, if that was at a cluster which this one's backup knows
// nothing of, since it was resumed or restored later. A copy has another name, or is still being
// forwarded.
std::optional<Bookmark::Place> Bookmark::last_fork(const Lineage& lineage) const {
  std::string name = load(lineage).value_or(Progress()).cluster;
  std::optional<Place> last;
  auto last_time = std::filesystem::file_time_type::min();
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(folder_, ignored)) {
    std::optional<Place> place =
        file.path().native().ends_with(suffix_) ? read(file) : std::nullopt;
    if (!place || kinship(place->lineage, lineage) == Kinship::kForeign ||
        (!name.empty() && place->progress.cluster != name) ||
        file.last_write_time(ignored) < last_time) {
      continue;
    }
    last = std::move(place);
    last_time = file.last_write_time(ignored);
  }
  const bool is_fork = last && kinship(last->lineage, lineage) == Kinship::kForked &&
                       !Outlines::is_in_use(outlines_of(last->lineage.back()));
  return is_fork ? last : std::nullopt;
}

// A cluster is a stranger until its restore. It then goes on as if it had not been met before.
void Bookmark::skip_empty_cluster(const Lineage& next) {
  if (progress_.after > 0) {
    if (kinship(lineage_, next) == Kinship::kForeign) left_ = {lineage_, progress_};
  } else if (left_ && kinship(left_->lineage, next) != Kinship::kForeign) {
    lineage_ = std::move(left_->lineage);
    progress_ = std::move(left_->progress);
    left_.reset();
  }
}

void Bookmark::turn_to(const Lineage& lineage) {
  skip_empty_cluster(lineage);
  if (std::optional<Place> fork = progress_.after == 0 ? last_fork(lineage) : std::nullopt) {
    lineage_ = std::move(fork->lineage);
    progress_ = std::move(fork->progress);
    met_.insert(lineage_.begin(), lineage_.end());
  }
  outlines_.emplace(outlines_of(lineage.back()));
  const std::optional<Place> own = read(file_of(lineage.back()));
  const Kinship kin = own && own->progress.after > 0 ? Kinship::kSame : kinship(lineage_, lineage);
  if (kin == Kinship::kDescendant) {
    progress_.is_own = false;  // It may be ahead of every file.
  } else {
    Progress next = load(lineage).value_or(Progress{.after = std::exchange(first_, 0)});
    next.was_of_fork = kin == Kinship::kForked;
    if (next.was_of_fork) next.open = std::move(progress_.open);
    progress_ = std::move(next);
  }
  if (progress_.after == 0 && !progress_.open) progress_.open.emplace();
  lineage_ = lineage;
  met_.insert(lineage.begin(), lineage.end());
  is_saved_ = true;  // It counts for this cluster only once a page has been read.
}

void Bookmark::begin(Feed::Page& page, const std::string& name) {
  if (page.after > 0) progress_.cluster = name;
  auto bare = std::views::filter(
      page.events, [](const Event& it) { return !it.at("finding").as_object().contains("kind"); });
  std::set<uint64_t> ids;
  for (const Event& event : bare) ids.insert(finding_id(event));
  if (ids.empty()) return;
  Outlines::Findings found;
  for (const ClusterId id : std::views::reverse(lineage_))
    found.merge(Outlines::read(outlines_of(id), ids));
  for (const ClusterId id : met_) found.merge(Outlines::read(outlines_of(id), ids));
  for (Event& event : bare) {
    const uint64_t id = finding_id(event);
    event["finding"] = found.contains(id) ? std::move(found[id]) : Outlines::unknown(id);
  }
}

void Bookmark::note(const Event& event) {
  is_saved_ = false;
  if (!progress_.open) return;
  if (is_end(event)) {
    progress_.open->erase(finding_id(event));
  } else if (progress_.open->insert(finding_id(event)).second) {
    outlines_->add(event.at("finding").as_object());
  }
}

// Amends count only as a whole, so that a repeat has the same ids.
void Bookmark::pass(const Feed::Page& page, const Event& event) {
  if (page.is_amends) return;
  progress_.after = std::max(progress_.after, id_of(event));
  note(event);
}

void Bookmark::pass(const Feed::Page& page) {
  is_saved_ &= progress_.is_own && progress_.after == page.after && !page.open;
  progress_.after = page.after;
  progress_.is_own = true;
  if (page.is_amends) {
    for (const Event& event : page.events) note(event);
  }
  if (page.open) {
    progress_.open.emplace();
    for (const Event& event : *page.open) note(event);
  }
  if (progress_.open) outlines_->keep_only(*progress_.open);
}

void Bookmark::insist_on_writable() const {
  std::error_code error;
  std::filesystem::create_directories(folder_, error);
  if (!error && eaccess(folder_.c_str(), W_OK | X_OK) != 0)
    error = {errno, std::generic_category()};
  if (error) throw cannot_write(folder_, error);
}

void Bookmark::save() {
  if (!is_saved_) save(draft());
  is_saved_ = true;
}

Bookmark::Draft Bookmark::draft() const {
  std::string text = fmt::format("{}\n", progress_.after);
  if (const auto& open = progress_.open) {
    text += fmt::format("{} {}", open->size(), fmt::join(*open, " "));
  }
  text += fmt::format("\n{}\n{}\n", progress_.cluster, lineage_text(lineage_));
  return {file_of(lineage_.back()), std::move(text)};
}

void Bookmark::save(const Draft& draft) const {
  const std::string fresh = fmt::format("{}.{}", draft.file.string(), gettid());
  try {
    std::filesystem::create_directories(folder_);
    if (!(std::ofstream(fresh) << draft.text << std::flush)) {
      throw std::system_error(errno, std::generic_category());
    }
    std::filesystem::rename(fresh, draft.file);
  } catch (const std::system_error& error) {
    unlink(fresh.c_str());
    throw cannot_write(draft.file, error.code());
  }
}

}  // namespace tidecp::forward
