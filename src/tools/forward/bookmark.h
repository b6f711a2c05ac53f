#pragma once

#include <filesystem>

#include "tools/forward/feed.h"
#include "tools/forward/outlines.h"

namespace tidecp::forward {

// A receiver's progress, kept in a file for each id that the cluster has had. A cluster goes on
// from its nearest ancestor's file, but writes only its own, so a copy never moves the original's.
// No file is synced: if a crash takes one back or empties it, events only arrive again.
class Bookmark {
 public:
  struct Draft {
    std::filesystem::path file;
    std::string text;
  };

  // The files' names end with `suffix`. If the first cluster has none, it starts after `first`.
  Bookmark(std::filesystem::path folder, std::string suffix, uint64_t first);

  const Lineage& lineage() const { return lineage_; }
  const Progress& progress() const { return progress_; }
  const std::filesystem::path& folder() const { return folder_; }

  void turn_to(const Lineage& lineage);

  // For a page that has been read, in which the cluster has that name. Fills in the findings of
  // which the page has only the ids.
  void begin(Feed::Page& page, const std::string& name);

  // Call it for each event of the page that has been dealt with, and then for the page.
  void pass(const Feed::Page& page, const Event& event);
  void pass(const Feed::Page& page);

  // Throws kIo if the folder cannot be made, or is not this user's to write.
  void insist_on_writable() const;

  // Writes the progress if it has changed. Throws kIo.
  void save();

  // The progress as it is now, to be saved later.
  Draft draft() const;
  void save(const Draft& draft) const;

 private:
  struct Place {
    Lineage lineage;
    Progress progress;
  };

  static std::optional<Place> read(const std::filesystem::path& path);
  std::filesystem::path file_of(ClusterId id) const;
  std::filesystem::path outlines_of(ClusterId id) const;
  std::optional<Progress> load(const Lineage& lineage) const;
  std::optional<Place> last_fork(const Lineage& lineage) const;
  void skip_empty_cluster(const Lineage& next);
  void note(const Event& event);

  const std::filesystem::path folder_;
  const std::string suffix_;
  uint64_t first_;
  Lineage lineage_;
  Progress progress_;
  std::optional<Place> left_;  // Where it was before it turned to a stranger.
  std::optional<Outlines> outlines_;
  std::set<ClusterId> met_;  // The ids of every lineage so far. Their outlines may be needed.
  bool is_saved_ = true;
};

}  // namespace tidecp::forward
