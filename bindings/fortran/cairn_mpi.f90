! For MPI programs. It needs none of MPI's modules or constants, so one compiled copy serves every MPI
! library, and only the programs that use it link MPI.
module cairn_mpi
  use, intrinsic :: iso_c_binding
  use cairn_c_functions, only: c_agree_on_job, c_check_world_of_one
  use cairn_constants
  use cairn_support
  use cairn_values, only: cairn_participant
  implicit none
  private
  public :: cairn_mpi_participant

  ! The MPI standard fixes this definition, and Fortran takes two such BIND(C) types for the same.
  type, bind(c) :: MPI_Comm
    integer(c_int) :: MPI_VAL
  end type

  !> Sets `me` to this process as a rank of `comm`, which comes from mpi_f08, mpi or mpif.h. Collective.
  !> The job token is random for each launch, and shared with the program's C and C++ parts.
  interface cairn_mpi_participant
    module procedure from_integer, from_type
  end interface

  external :: MPI_Initialized, MPI_Finalized, MPI_Comm_rank, MPI_Comm_size, MPI_Type_create_f90_integer, &
    MPI_Comm_test_inter, MPI_Comm_get_name, MPI_Comm_get_parent, MPI_Bcast

contains

  subroutine from_type(comm, me, stat, errmsg)
    type(MPI_Comm), intent(in) :: comm
    type(cairn_participant), intent(out) :: me
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    call from_integer(comm%MPI_VAL, me, stat, errmsg)
  end subroutine

  subroutine from_integer(comm, me, stat, errmsg)
    integer, intent(in), target :: comm
    type(cairn_participant), intent(out) :: me
    integer, intent(out), optional :: stat
    character(*), intent(inout), optional :: errmsg
    logical :: started, ended, two_groups
    integer :: code, error
    type(c_ptr) :: job

    code = cairn_ok
    call MPI_Initialized(started, error)
    call MPI_Finalized(ended, error)
    if (.not. started .or. ended) then
      code = failure(cairn_invalid, 'ask for a participant between MPI_Init and MPI_Finalize')
    else
      call MPI_Comm_rank(comm, me%rank, error)
      if (error == 0) call MPI_Comm_size(comm, me%ranks, error)
      if (error == 0) call MPI_Comm_test_inter(comm, two_groups, error)
      if (error /= 0) then
        code = failure(cairn_io, 'MPI could not tell the communicator''s rank and size')
      else if (two_groups) then
        code = failure(cairn_invalid, 'an intercommunicator has two ranks 0; merge it first')
      end if
    end if
    if (code == cairn_ok .and. me%ranks == 1) then
      if (is_world_of_one(comm)) code = c_check_world_of_one()
    end if
    if (code == cairn_ok) code = c_agree_on_job(me%rank, c_funloc(broadcast), c_loc(comm), job)
    if (code == cairn_ok) me%job = text_at(job)
    call finish(code, stat, errmsg)
  end subroutine

  ! The value of MPI_COMM_WORLD differs between MPI libraries, and no call gives it. But that of MPI_COMM_NULL
  ! tells Open MPI, MPICH and its kin, and the standard ABI apart. In any other, only the name shows the world.
  logical function is_world_of_one(comm)
    integer, intent(in) :: comm
    integer, parameter :: nulls(*) = [2, int(z'04000000'), int(z'100')]
    integer, parameter :: worlds(*) = [0, int(z'44000000'), int(z'101')]
    character(1024) :: name
    integer :: parent, family, ranks, length, error

    call MPI_Comm_get_parent(parent, error)
    family = 0
    if (error == 0) family = findloc(nulls, parent, 1)
    if (family > 0) then
      call MPI_Comm_size(worlds(family), ranks, error)
      is_world_of_one = error == 0 .and. ranks == 1
    else
      call MPI_Comm_get_name(comm, name, length, error)
      is_world_of_one = error == 0
      if (is_world_of_one) is_world_of_one = name(:length) == 'MPI_COMM_WORLD'
    end if
  end function

  ! The value of MPI_CHARACTER differs between MPI libraries, but each can be asked for a type of integers.
  integer(c_int) function broadcast(bytes, count, comm) result(error) bind(c, name='')
    integer(c_int), value :: count
    character(kind=c_char), intent(inout) :: bytes(count)
    integer(c_int), intent(in) :: comm
    integer(selected_int_kind(9)) :: codes(count)
    integer :: datatype

    codes = ichar(bytes)
    call MPI_Type_create_f90_integer(9, datatype, error)
    if (error == 0) call MPI_Bcast(codes, count, datatype, 0, comm, error)
    bytes = char(codes)
  end function

end module
