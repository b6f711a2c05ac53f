#pragma once

#include <set>

#include "tools/client/cluster.h"
#include "tools/forward/receiver.h"

namespace tidecp::forward {

// Which events of which cluster.
struct Selection {
  std::vector<std::string> urls;
  client::Credentials credentials;
  std::string filters;             // Arguments of GET /v1/events, each behind an ampersand.
  std::vector<std::string> types;  // If it is empty, all pass.
  std::string console;             // The URL that links begin with.
};

// What a receiver has been told of a cluster's events.
struct Progress {
  uint64_t after = 0;        // The id of the last.
  bool is_own = false;       // Whether the cluster gave that id itself. An ancestor's may be lost.
  bool was_of_fork = false;  // Whether events of another descendant came after that.

  // The findings that have opened and not ended. It is unset after a start in the middle.
  std::optional<std::set<uint64_t>> open;

  std::string cluster;  // The name in those events. It is empty before the first.
};

// Reads a cluster's events. Calls throw as client::Cluster does. One thread at a time.
class Feed {
 public:
  struct Page {
    std::vector<Event> events;  // Of every type, by ascending id.
    uint64_t after = 0;         // For the next page.
    bool is_last = false;
    std::optional<std::vector<Event>> open;  // After this page, if the progress did not say.

    // Its events undo those that a restore has lost, or end what is out of sight. The cluster never
    // gives their ids.
    bool is_amends = false;
  };

  explicit Feed(Selection selection);

  // Finds the cluster. It keeps to the one that it knew, unless that is silent and another has all
  // of the URLs.
  void connect();

  // Of the cluster that answered last.
  const Lineage& lineage() const { return lineage_; }

  // Its name in the events of the last page.
  const std::string& name() const { return name_; }

  // If events were forgotten or lost, the page has their outcome in their place. Of a finding that
  // ended so, it has only the id. It is of no
  // use if the lineage changed in the call.
  Page read(const Progress& progress);

  // The event as the receiver gets it, or nothing if its type is not wanted.
  std::optional<Event> wanted(Event event) const;

  Listing list() { return list(selection_.filters); }

 private:
  // What holds after an event. No filter applies.
  struct Outcome {
    std::set<uint64_t> open;       // Without those whose next event opens or ends them.
    std::set<uint64_t> unsettled;  // The findings that a later event is about.
  };

  void note_lineage(Lineage lineage);
  std::optional<boost::json::value> events_after(uint64_t after, std::string_view arguments);
  void visit_events(uint64_t after, uint64_t through, absl::FunctionRef<void(const Event&)> visit);
  std::optional<Event> event_of(uint64_t id);
  Outcome outcome_after(uint64_t event);
  Page amends(const Progress& progress, uint64_t last);
  static std::vector<Event> missed_ends(const Progress& progress, const Outcome& outcome,
                                        Version version, std::string_view cause);
  Listing list(std::string_view filters);
  Page page_of(boost::json::object reply, const Progress& progress);
  void fit_to_receiver(Page& page, const Progress& progress);
  Page silent_changes(const Progress& progress);
  std::vector<Event> newcomers(const Progress& progress, Listing listing);
  std::vector<Event> lost_from_sight(const Progress& progress, const Listing& listing);
  Page bridge(const Progress& progress, uint64_t forgotten);
  std::optional<std::vector<Event>> list_if_published();
  Event completed(Event event) const;

  const Selection selection_;
  std::unique_ptr<client::Cluster> cluster_;
  std::unique_ptr<client::Cluster> left_;  // The first one, which it returns to if the other fails.
  Lineage lineage_;
  std::string name_;
  Time next_listing_;
  std::set<uint64_t> unlisted_;  // The open findings that the last one lacked.
};

}  // namespace tidecp::forward
