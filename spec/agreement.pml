/*
 * The control log's rule of agreement, for the model checker spin. docs/guarantees.md says what it
 * covers and leaves out. tests/checks/test_spec.py runs it, also without each remedy: see the NO_ macros.
 *
 * The one property is that all committed entries lie on one history. An acknowledgement and a
 * confirmation of `latest` each wait for a quorum as an entry does, so it covers them too.
 */

/*
 * The size. A seat is a node's id. The spare machine, if there is one, comes to take seat 0: under
 * an address of its own as a replacement, or with TWIN under the first machine's address.
 */
#ifndef SEATS
#define SEATS 3
#endif
#ifndef FOUNDERS
#define FOUNDERS SEATS
#endif
#ifndef SPARE
#define SPARE 0
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 3
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef FAULTS
#define FAULTS 2
#endif
#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef RESUMES
#define RESUMES 0
#endif
#ifndef RESTORES
#define RESTORES 0
#endif

#define MACHINES (SEATS + SPARE)

/* Sets of machines, of seats and of entries are bit masks. */
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4) + HAS(s, 5))
#define SEAT(m) ((m) % SEATS)
#define MOST(some, seats) (2 * SIZE((some) & (seats)) > SIZE(seats))

/* Every entry that was ever appended. They form a tree, and a log is a path from entry 0. */
typedef Entry {
  byte term;
  byte path;        /* This entry and all before it. */
  byte voters;      /* Seats. */
  byte seated;      /* The latest entry that gave seat 0 to a machine, or 0. */
  byte holder       /* That machine. */
}
Entry entry[ENTRIES + 1];
byte appended;
byte committed; /* The newest entry that any leader has committed. */

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define NOBODY 255

typedef Machine {
  byte term;
  byte last;
  byte role;
  byte incarnation;     /* Kept for seat 0 only. In the others it could only hinder. */
  byte booted;          /* Unless it is sound: how many entries had been appended at its start. */
  byte excused;         /* The seats that an operator's `resume` lets it do without, or 0. */
  bool resuming;
  byte own_commit;      /* The newest entry that this leader has committed itself, or 0. */
  bool restored;        /* This leader was restored with its memory. */
  /* The seats that have voted for this candidate, or have stored this leader's last entry. */
  byte backers;
  byte sound_backers;
  byte damaged_backers;
  byte restarted        /* The machines that have started since they were asked. */
}
Machine machine[MACHINES];

/* What the machines know of themselves. One that runs and is in neither set is unproven. */
byte running, sound, damaged;
/* What none of them knows: whose disks have really lost something, and are not yet sound again. */
byte forgetful;

/*
 * The entry that opens a resumed history, if a disk had really lost something when the operator
 * gave the word. Its commit may give up what only the absent nodes hold. Nothing else may.
 */
byte may_give_up;
bool lost_at_resume;

byte campaigns, faults, changes, resumes, restores, terms_led;
byte m, other, choice; /* The arguments of a step. They are zero between steps. */
hidden byte i, base, wider, lost, unaware, current, heard, quorate, allowed;

#define LOG(m) entry[machine[m].last]
#define INDEX(e) SIZE(entry[e].path & ~1)
#define IS_COMMITTED(e) HAS(entry[committed].path, e)
/* Machines know an entry only by its term and index, which a restored leader may use twice. */
#define AT_LEAST(a, b) \
  (entry[a].term > entry[b].term || (entry[a].term == entry[b].term && INDEX(a) >= INDEX(b)))

inline pick(variable, low, high) {
  variable = low;
  do
  :: variable < high -> variable++
  :: break
  od;
  skip /* A break may not lead straight into a d_step. */
}

/* ---- The rule ---- */

/* Sets `base` to the newest committed entry in a machine's log. */
inline find_base(who) {
  base = machine[who].last;
  do
  :: HAS(LOG(who).path, base) && IS_COMMITTED(base) -> break
  :: else -> base--
  od
}

/*
 * More than half of the voters, each sound, or else all, of which at most a minority of the wider
 * membership is damaged. A lone voter is never "all" without the operator's word.
 */
inline require_quorum_of(who, seats) {
  if
  :: MOST(machine[who].sound_backers, seats)
  :: else ->
#ifdef NO_EVERY_VOTER
    quorate = quorate && MOST(machine[who].backers, seats);
#else
    quorate = quorate && (seats & ~machine[who].backers & ~machine[who].excused) == 0;
#endif
#ifndef NO_DAMAGE_LIMIT
    quorate = quorate &&
      (machine[who].resuming || 2 * SIZE(machine[who].damaged_backers & seats) < SIZE(wider));
#endif
#ifndef NO_LONE_RULE
    quorate = quorate && (machine[who].resuming || SIZE(seats) > 1)
#endif
  fi
}

/* Sets `quorate`. Until a change of voters is committed, the rule holds in both memberships. */
inline count_backers(who) {
  quorate = true;
  find_base(who);
  wider = LOG(who).voters | entry[base].voters;
  require_quorum_of(who, LOG(who).voters);
#ifndef NO_OVERLAP
  if
  :: !machine[who].resuming -> require_quorum_of(who, entry[base].voters)
  :: else
  fi
#endif
}

/*
 * A machine becomes sound once it holds a committed entry that was appended after its start. In
 * seat 0, where it may have a rival, that entry must give it the seat as a new incarnation.
 */
inline welcome_all() {
  for (i : 0 .. MACHINES - 1) {
    find_base(i);
    allowed = HAS(running & ~sound, i);
#ifdef NO_FRESH_ENTRY
    allowed = allowed && base > 0 && base == committed;
#else
    allowed = allowed && base > machine[i].booted;
#endif
#if SPARE && !defined(NO_INCARNATIONS)
    allowed = allowed &&
      (SEAT(i) != 0 || (entry[base].holder == i && entry[base].seated > machine[i].booted));
#endif
    if
    :: allowed ->
      sound = sound | BIT(i);
      damaged = damaged & ~BIT(i);
      forgetful = forgetful & ~BIT(i);
      machine[i].booted = 0;
      machine[i].incarnation = (SEAT(i) == 0 -> INDEX(entry[base].seated) : 0)
    :: else
    fi
  }
  skip
}

/* ---- The fault assumption ---- */

/*
 * In no membership that there has been do most seats have a forgetful machine at one time, unless
 * all of those know that they are damaged, or it is just one seat: so one old disk is always borne.
 * A twin's seat is forgetful for good, since the machine that was displaced may answer again. Sets
 * `allowed`, for these machines and one more membership.
 */
inline check_assumption(all_forgetful, all_unaware, next_voters) {
  lost = all_forgetful;
  unaware = all_unaware;
#ifdef TWIN
  unaware = unaware | ((running | lost) & BIT(SEATS));
  lost = lost | unaware;
#endif
  lost = lost | (lost >> SEATS);
  unaware = unaware | (unaware >> SEATS);
#define BEARS(seats) (!MOST(lost, seats) || SIZE(seats) == 1 || (unaware & (seats)) == 0)
  allowed = BEARS(next_voters);
  for (i : 0 .. appended) {
    allowed = allowed && BEARS(entry[i].voters)
  }
}

/* ---- Elections and commits ---- */

inline forget_backers(who) {
  machine[who].backers = 0;
  machine[who].sound_backers = 0;
  machine[who].damaged_backers = 0;
#ifdef NO_MANDATE_BOOTS
  machine[who].restarted = 0
#else
  machine[who].restarted = (machine[who].resuming -> machine[who].restarted : 0)
#endif
}

/*
 * A leader that gives up drops the tail of its log, which no commit has counted. It may do so only
 * once it has committed an entry: before that, it cannot tell what earlier leaders committed.
 */
inline drop_tail(who) {
#if defined(NO_COMMIT_BEFORE_DROP)
  machine[who].last = (machine[who].role == LEADER -> machine[who].own_commit : machine[who].last);
#elif !defined(NO_TAIL_DROP)
  machine[who].last = (machine[who].own_commit > 0 -> machine[who].own_commit : machine[who].last);
#endif
  machine[who].own_commit = 0;
  machine[who].restored = false
}

inline follow(who, new_term) {
  drop_tail(who);
  machine[who].term = new_term;
  machine[who].role = FOLLOWER;
  machine[who].excused = 0;
  machine[who].resuming = false;
  forget_backers(who)
}

/* An answer arrives at once. A candidate may act on it at any later time, as if it were late. */
inline back(backer, who) {
  current = SEAT(backer) != 0 || machine[backer].incarnation >= INDEX(LOG(who).seated);
#if defined(TWIN) || defined(NO_ADDRESS_CHECK)
  heard = true;
#else
  heard = current || backer == LOG(who).holder;
#endif
  if
  :: heard && current && HAS(sound, backer) ->
    machine[who].backers = machine[who].backers | BIT(SEAT(backer));
    machine[who].sound_backers = machine[who].sound_backers | BIT(SEAT(backer))
  :: heard && !(current && HAS(sound, backer)) && !HAS(machine[who].restarted, backer) ->
    machine[who].backers = machine[who].backers | BIT(SEAT(backer));
    machine[who].damaged_backers =
      machine[who].damaged_backers | (HAS(damaged, backer) << SEAT(backer))
  :: else
  fi
}

inline store_last_of(backer, who) {
  machine[backer].last = machine[who].last;
  if
  :: !IS_COMMITTED(machine[who].last) ->
    back(backer, who);
    count_backers(who);
    if
    :: quorate ->
      printf("  entry %d is committed\n", machine[who].last);
      assert(HAS(LOG(who).path, committed) ||
             (LOG(who).path & ~entry[committed].path & may_give_up));
      machine[who].excused = 0;
      machine[who].resuming = false;
      committed = machine[who].last;
      machine[who].own_commit = committed;
      forget_backers(who)
    :: else
    fi
  :: else
  fi;
  welcome_all()
}

inline append(who, new_voters, new_holder) {
  appended++;
  entry[appended].term = machine[who].term;
  entry[appended].path = LOG(who).path | BIT(appended);
  entry[appended].voters = new_voters;
  entry[appended].seated = (new_holder == NOBODY -> LOG(who).seated : appended);
  entry[appended].holder = (new_holder == NOBODY -> LOG(who).holder : new_holder);
  machine[who].last = appended;
  printf("%d appends entry %d: voters %x, and %d in seat 0\n", who, appended,
         entry[appended].voters, entry[appended].holder);
  forget_backers(who);
  store_last_of(who, who)
}

inline stand(new_term) {
  printf("%d stands in term %d\n", m, new_term);
  campaigns++;
  follow(m, new_term);
  machine[m].role = CANDIDATE;
  back(m, m)
}

/* The operator does without a minority. The term leaps past all that there have been. */
inline resume(absent) {
  if
  :: (absent & ~LOG(m).voters) == 0 && !HAS(absent, SEAT(m)) && MOST(~absent, LOG(m).voters) ->
    printf("the operator resumes without %x\n", absent);
    resumes++;
    lost_at_resume = forgetful != 0;
#ifdef NO_LEAP
    stand(machine[m].term + 1);
#else
    stand(TERMS + 1);
#endif
    machine[m].resuming = true;
    machine[m].excused = absent
  :: else
  fi
}

/* A machine votes only as it enters a term. A refusal can only hinder, so it is left out. */
inline ask_for_vote() {
  if
  :: machine[other].term < machine[m].term && AT_LEAST(machine[m].last, machine[other].last) ->
    printf("%d votes for %d\n", other, m);
    follow(other, machine[m].term);
    back(other, m)
  :: else
  fi
}

inline take_office() {
  count_backers(m);
#ifdef ONLY_LOSS
  quorate = quorate && !HAS(terms_led, machine[m].term); /* Look on for what is worse. */
#endif
  if
  :: quorate ->
    printf("%d leads term %d\n", m, machine[m].term);
    assert(!HAS(terms_led, machine[m].term));
    terms_led = terms_led | BIT(machine[m].term);
    machine[m].role = LEADER;
    may_give_up = (machine[m].resuming && lost_at_resume -> BIT(appended + 1) : may_give_up);
    append(m, LOG(m).voters, NOBODY)
  :: else
  fi
}

inline replicate() {
  if
  :: machine[other].term <= machine[m].term ->
    printf("%d stores the log of %d\n", other, m);
    follow(other, machine[m].term);
    store_last_of(other, m)
  :: else
  fi
}

/* One seat gains or loses its vote. */
inline change_voters() {
  check_assumption(forgetful, forgetful & ~damaged, LOG(m).voters ^ BIT(other));
  if
  :: allowed && LOG(m).voters != BIT(other) ->
    changes++;
    append(m, LOG(m).voters ^ BIT(other), NOBODY)
  :: else
  fi
}

/* ---- Faults ---- */

#define AWAITS_ANSWERS(m) \
  (machine[m].role == CANDIDATE || (machine[m].role == LEADER && !IS_COMMITTED(machine[m].last)))

inline start_again(who) {
  machine[who].role = FOLLOWER; /* A leader that stops keeps its tail. */
  machine[who].own_commit = 0;
  follow(who, machine[who].term);
  machine[who].booted = (HAS(sound, who) -> 0 : appended);
#ifndef NO_ONE_INSTANT
  for (i : 0 .. MACHINES - 1) {
    if
    :: AWAITS_ANSWERS(i) || machine[i].resuming ->
      machine[i].restarted = machine[i].restarted | BIT(who)
    :: else
    fi
  }
#endif
  skip
}

/* The disk gets any log that there has been, with the lowest term that fits it. */
inline roll_back(shows) {
  if
  :: shows -> check_assumption(forgetful | BIT(m), forgetful & ~damaged & ~BIT(m), 0)
  :: else -> check_assumption(forgetful | BIT(m), (forgetful & ~damaged) | BIT(m), 0)
  fi;
  if
  :: allowed ->
    printf("%d starts from entry %d; it can tell: %d\n", m, choice, shows);
    faults++;
    machine[m].last = choice;
    machine[m].term = entry[choice].term;
    running = running | BIT(m);
    forgetful = forgetful | BIT(m);
    damaged = (shows -> damaged | BIT(m) : damaged & ~BIT(m));
#ifdef NO_WITNESS
    sound = (shows -> sound & ~BIT(m) : sound);
#else
    sound = sound & ~BIT(m);
#endif
    start_again(m)
  :: else
  fi
}

/*
 * A leader goes back, with its memory and so its witness, to when it had just committed `choice`.
 * In general that can lose an entry, as docs/guarantees.md says. This is the case that must not:
 * every other machine holds all that was committed, so the first answer shows the leader what has
 * happened. Until then it may append other entries under the ids of those that it has forgotten.
 */
inline restore_leader() {
  allowed = HAS(entry[machine[m].own_commit].path, choice) && entry[choice].term == machine[m].term;
  for (i : 0 .. MACHINES - 1) {
    allowed = allowed && HAS(LOG(i).path, committed)
  }
  if
  :: allowed ->
    printf("%d is restored to entry %d with its memory\n", m, choice);
    restores++;
    machine[m].last = choice;
    machine[m].own_commit = choice;
    machine[m].restored = true;
    forget_backers(m)
  :: else
  fi
}

inline step_down() {
  printf("%d steps down\n", m);
  follow(m, machine[m].term)
}

/* The witness keeps the state. */
inline restart() {
  printf("%d restarts\n", m);
  faults++;
#ifdef NO_STICKY_STATE
  sound = sound | BIT(m);
#endif
  start_again(m)
}

inline reboot() {
  printf("%d reboots\n", m);
  faults++;
  sound = sound & ~BIT(m);
#ifdef NO_DURABLE_DAMAGE
  damaged = damaged & ~BIT(m);
#endif
  start_again(m)
}

/* ---- Every interleaving. A partition, a pause or a crash is a step that is not taken. ---- */

/* Founders that nothing has touched are alike, so only the first of them need be tried. */
#define IS_UNTOUCHED(m) (machine[m].term == 0 && HAS(sound, m))
#define IS_REDUNDANT(m) \
  (CHANGES + RESUMES == 0 && m > SPARE && m < SEATS && IS_UNTOUCHED(m) && IS_UNTOUCHED(m - 1))

#ifdef TWIN
#define MAY_RESEAT_FIRST true
#else
#define MAY_RESEAT_FIRST (LOG(m).holder == 0 && !HAS(sound, 0))
#endif

init {
  d_step {
    entry[0].path = BIT(0);
    entry[0].voters = BIT(FOUNDERS) - 1;
    running = BIT(SEATS) - 1;
    sound = entry[0].voters;
    damaged = running & ~sound
  }
  do
  :: atomic {
      pick(m, 0, MACHINES - 1);
      if
      :: IS_REDUNDANT(m)
      :: else ->
        if
        :: HAS(running, m) && machine[m].term < TERMS + 2 * resumes &&
           campaigns < CAMPAIGNS && appended < ENTRIES ->
          pick(choice, machine[m].term + 1, (machine[m].term < TERMS -> TERMS : TERMS + 2));
          d_step { stand(choice) }
        :: HAS(running, m) && resumes < RESUMES && appended < ENTRIES ->
          pick(choice, 0, BIT(SEATS) - 1);
          d_step { resume(choice) }
        :: machine[m].role != FOLLOWER ->
          pick(other, 0, MACHINES - 1);
          d_step {
            if
            :: SEAT(other) == SEAT(m) || !HAS(running, other) || IS_REDUNDANT(other)
            :: else ->
              if
              :: machine[m].role == CANDIDATE -> ask_for_vote()
              :: machine[m].restored -> step_down()
              :: else -> replicate()
              fi
            fi
          }
        :: machine[m].role == CANDIDATE && appended < ENTRIES -> d_step { take_office() }
        :: machine[m].role == LEADER && appended < ENTRIES ->
          if
          :: d_step { append(m, LOG(m).voters, NOBODY) }
          :: IS_COMMITTED(machine[m].last) && !machine[m].resuming && changes < CHANGES ->
            pick(other, 0, SEATS - 1);
            d_step { change_voters() }
#if SPARE && !defined(NO_INCARNATIONS)
          :: HAS(running, SEATS) -> d_step { append(m, LOG(m).voters, SEATS) }
          :: MAY_RESEAT_FIRST -> d_step { append(m, LOG(m).voters, 0) }
#endif
          fi
        :: machine[m].role == LEADER && machine[m].last != machine[m].own_commit ->
          d_step { step_down() }
        :: machine[m].role == LEADER && restores < RESTORES ->
          pick(choice, 1, appended);
          d_step { restore_leader() }
        :: faults < FAULTS ->
          if
          :: HAS(running, m) -> d_step { restart() }
          :: HAS(running, m) -> d_step { reboot() }
          :: pick(choice, 0, appended);
            if
            :: d_step { roll_back(true) }
            :: d_step { roll_back(false) }
            fi
          fi
        :: true
        fi
      fi;
      m = 0;
      other = 0;
      choice = 0
    }
  od
}
