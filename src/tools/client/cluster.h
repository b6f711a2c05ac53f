#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <vector>

#include "factors/kind.h"
#include "flows/schema.h"
#include "tensor/entries.h"
#include "tensor/values.h"
#include "tools/client/connection.h"

namespace tidecp::client {

// What a cluster was created with.
struct Settings {
  int rank = 0;
  tensor::Values values = tensor::Values::kLog1p;
  flows::Schema schema;
  factors::Kind factors = factors::Kind::kSigned;
};

// The nodes that a client may talk to, and which of them have just failed it. Thread-safe.
class Cluster {
 public:
  // Throws kInvalid if `urls` is empty or one is malformed. Contacts nobody.
  Cluster(std::vector<std::string> urls, Credentials credentials);

  // Returns the first success of `request`, which is made to one node after another for as long as
  // they are unavailable: for up to `patience`, but to each of a few nodes at least once. `timeout`
  // is that of Connection. Throws the last failure, and otherwise as Response::require_success.
  Response ask(absl::FunctionRef<Response(Connection&)> request, Duration timeout = 30s,
               Duration patience = 10s);

  // The same for a GET of a document that is quickly made.
  Response get(std::string_view target, Duration patience = 10s);
  boost::json::value get_json(std::string_view target, Duration patience = 10s);

  // Makes a request that has no id, at the first node that shows itself to be in touch with the
  // others. It is never repeated elsewhere: that node might carry it out later, and so undo what
  // followed. Throws kUnavailable if the outcome is unknown.
  Response change(std::string_view method, std::string_view target,
                  const boost::json::object& body = {}, Duration timeout = 30s,
                  Duration patience = 10s);

  // Reads /v1/cluster. With `adopt_nodes`, the nodes that it lists join the known ones, provided
  // that it lists a known one: behind a proxy or a tunnel, its URLs mean nothing here. From then
  // on, requests are only for this cluster, or one that has taken its place.
  Settings discover(bool adopt_nodes = true, Duration patience = 10s);

  // Several URLs may lead to an original and its trial. From now on, requests are for one of them.
  void keep_to_one(Duration patience = 10s) {
    if (given_ > 1) discover(false, patience);
  }

  // As discover() learnt it, and empty until then.
  Lineage lineage() const;

  // The newest id of the cluster that answered last. Call discover() first.
  ClusterId current_id() const { return current_id_; }
  void note_answer(const Response& response);

  std::vector<std::string> urls() const;
  Credentials credentials() const;

  // The next node in turn, passing over `other_than` and those that failed lately, if it can.
  std::string pick(std::string_view other_than = {});

  // A node that did not even answer is passed over for longer, since trying it costs a timeout.
  // One that serves another cluster is reported in the log, once, unless that was restored in this
  // one's place. Then requests are for that one from now on.
  void report_failure(const std::string& url, const Response& response = {});

  // Whether a request should leave this node for another, since it has gone silent. All callers
  // share the probes, and only the one who sends one waits.
  bool should_leave(const std::string& url, Duration waited);

 private:
  struct Node {
    std::string url;
    Time shunned_until;
    bool was_foreign = false;
    Time next_probe;
    Time silent_until;  // After a probe that failed.
  };

  // What the known URLs lead to, once a restore or a copy of the cluster has answered at one.
  struct Census {
    size_t given_to_restored = 0;  // So many of the given URLs lead to the restore.
    bool has_survivor = false;     // A node of the original answers,
    bool has_leader = false;       // and knows a leader.
  };

  void add(std::string_view url);
  Census take_census(const Lineage& restored, Duration length) const;
  std::optional<boost::json::value> original_of(const boost::json::value& document) const;
  bool is_behind_proxy(const std::string& url) const;
  void keep_to(const Response& response);
  bool follow_restore(const std::string& url, const Response& refusal);

  mutable std::mutex mutex_;
  Credentials credentials_;
  Lineage discovered_;
  std::vector<Node> nodes_;
  size_t given_ = 0;               // The user named so many of the first nodes.
  std::vector<ClusterId> trials_;  // Restores that have run beside the working original.
  Machines ever_;                  // All that the cluster was seen on.
  size_t next_ = 0;
  std::atomic<ClusterId> current_id_ = 0;
};

}  // namespace tidecp::client
