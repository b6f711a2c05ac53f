#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <map>

#include "serve/limits.h"
#include "serve/socket.h"

namespace tidecp::serve {

// Decides which sign-ins a node works on. Anyone may begin one, and only the provider can tell a
// made-up code from a real one, so the line goes by what each Socket::origin() has done. Its
// *doubt* is the number of its sign-ins under way, and one more if any has failed lately. The least
// doubted goes first. One with none under way takes the place of a slow one that is more doubted.
// Only the thread of the event loop may use the line.
class SignInLine {
  struct Origin {
    size_t places = 0;  // Waiting or not.
    size_t running = 0;
    Time doubted_until;
  };

 public:
  // One sign-in. It borrows the line and the socket.
  class Place {
   public:
    Place(SignInLine& line, Socket& client);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    awaitable<void> await_turn();  // Throws kUnavailable if none comes.

    void note_success() { has_succeeded_ = true; }

    // Whether another has taken its place. Any thread may ask.
    bool is_displaced() const { return is_displaced_; }

   private:
    friend SignInLine;

    SignInLine& line_;
    Socket& client_;
    Origin& origin_;
    std::optional<boost::asio::steady_timer> wake_;
    std::optional<Time> began_;
    bool has_succeeded_ = false;
    std::atomic<bool> is_displaced_ = false;
  };

  explicit SignInLine(const ConnectionPolicy& policy) : policy_(policy) {}  // Borrows it.

  void review(Time now);  // Call it a few times a second.
  void dismiss_waiters();

 private:
  static size_t doubt_of(const Place& place, Time now);
  void admit(Time now);
  bool displace_one_for(const Place& waiter, Time now);
  void end(Place& running, Time now);

  const ConnectionPolicy& policy_;
  std::map<std::string, Origin> origins_;
  std::list<Place*>
      waiting_;  // The newest first, since a flood's older ones would hold up the rest.
  std::list<Place*> running_;  // The oldest first.
};

}  // namespace tidecp::serve
